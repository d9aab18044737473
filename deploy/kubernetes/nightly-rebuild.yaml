# The pod only submits the build and waits; the workers run it. See docs/nightly-rebuild.md.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: nightly-rebuild
spec:
  schedule: "0 2 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  startingDeadlineSeconds: 3600
  jobTemplate:
    spec:
      backoffLimit: 6
      # Status 3 is a conflict. Another build, a drop or a restore has committed, and must stay.
      podFailurePolicy:
        rules:
          - action: FailJob
            onExitCodes: { operator: In, values: [3] }
      activeDeadlineSeconds: 14400
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            seccompProfile: { type: RuntimeDefault }
          containers:
            - name: build
              image: stagedex
              # Name no index here: only a rebuild of all indexes erases deleted rows.
              args:
                - build
                - products
                - --retry-failed
                - --url=http://stagedex:7700
              env:
                # All pods of one job share the key, so a replacement waits for the same build, or
                # retries it if it has failed.
                - name: STAGEDEX_IDEMPOTENCY_KEY
                  valueFrom:
                    fieldRef:
                      fieldPath: metadata.labels['batch.kubernetes.io/controller-uid']
              envFrom:
                - secretRef: { name: stagedex-api }
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: { drop: [ALL] }
              resources:
                requests: { cpu: 50m, memory: 128Mi }
                limits: { memory: 128Mi }
