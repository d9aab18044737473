# The pods hold only caches, so they need no stable identity or volume.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: query-node
spec:
  replicas: 3
  # One cache warms up at a time.
  minReadySeconds: 60
  # A pod is ready once it has loaded its shards. This allows 500 GB at 70 MB/s.
  progressDeadlineSeconds: 7200
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: &labels { app.kubernetes.io/component: query-node }
  template:
    metadata:
      labels: *labels
    spec:
      # Label the machines whose ephemeral storage, which holds --cache-dir, is a local SSD.
      nodeSelector: { stagedex/local-ssd: "true" }
      # One machine never holds two replicas of a shard. A rollout needs one spare machine.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: *labels }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: *labels }
          matchLabelKeys: [pod-template-hash]
      containers:
        - name: query-node
          image: stagedex
          args:
            - query-node
            - "--listen=[::]:7700"
            - --advertise=http://$(POD_IP):7700
            - --threads=8
            - --cache-dir=/tmp/cache
            - --cache-size=64GiB
          ports: [{ name: http, containerPort: 7700 }]
          env:
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            # Kubernetes 1.35 copies this label from the machine. Without it the node has no zone.
            - name: STAGEDEX_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          envFrom:
            - secretRef: { name: stagedex-api }
          lifecycle:
            # Keeps serving until the Service has stopped routing to the pod.
            preStop: { sleep: { seconds: 5 } }
          resources:
            requests: { cpu: "8", memory: 32Gi, ephemeral-storage: 80Gi }
            limits: { memory: 32Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: stagedex
spec:
  selector: { app.kubernetes.io/component: query-node }
  ports: [{ name: http, port: 7700, targetPort: http }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: query-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: query-node }
