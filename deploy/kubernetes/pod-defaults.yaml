# Added to the Deployment of each role.
- op: add
  path: /spec/template/spec/automountServiceAccountToken
  value: false
# A link would set STAGEDEX_PORT, and every STAGEDEX_ variable is read as a flag.
- op: add
  path: /spec/template/spec/enableServiceLinks
  value: false
# With the default of 5, each lookup of the store's host first tries every search domain.
- op: add
  path: /spec/template/spec/dnsConfig
  value:
    options: [{ name: ndots, value: "2" }]
- op: add
  path: /spec/template/spec/securityContext
  value:
    runAsNonRoot: true
    seccompProfile: { type: RuntimeDefault }
- op: add
  path: /spec/template/spec/volumes
  value:
    - { name: scratch, emptyDir: {} }
- op: add
  path: /spec/template/spec/containers/0/volumeMounts
  value:
    - { name: scratch, mountPath: /tmp }
- op: add
  path: /spec/template/spec/containers/0/securityContext
  value:
    allowPrivilegeEscalation: false
    readOnlyRootFilesystem: true
    capabilities: { drop: [ALL] }
- op: add
  path: /spec/template/spec/containers/0/envFrom/-
  value:
    configMapRef: { name: stagedex }
- op: add
  path: /spec/template/spec/containers/0/envFrom/-
  value:
    secretRef: { name: stagedex-cluster }
- op: add
  path: /spec/template/spec/containers/0/readinessProbe
  value:
    httpGet: { path: /readyz, port: http }
    periodSeconds: 5
# A node opens its port only once the store answers, and a restart would not help with that.
- op: add
  path: /spec/template/spec/containers/0/startupProbe
  value:
    httpGet: { path: /healthz, port: http }
    periodSeconds: 2
    failureThreshold: 900
- op: add
  path: /spec/template/spec/containers/0/livenessProbe
  value:
    httpGet: { path: /healthz, port: http }
    timeoutSeconds: 5
    failureThreshold: 6
