# Set the image and the store below, and create the secrets. See docs/deployment.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: stagedex

images:
  - name: stagedex
    newName: registry.example.com/stagedex
    newTag: 0.6.0

configMapGenerator:
  - name: stagedex
    literals:
      - STAGEDEX_STORE=s3://my-bucket/stagedex
      - AWS_REGION=us-east-1

labels:
  - pairs:
      app.kubernetes.io/name: stagedex
    includeSelectors: true

resources:
  - coordinator.yaml
  - query-node.yaml
  - worker.yaml
  - nightly-rebuild.yaml

patches:
  - path: pod-defaults.yaml
    target:
      kind: Deployment
