# A cluster on one machine, with the file store. See docs/deployment.md.
name: stagedex

x-container: &container
  image: stagedex:0.6.0
  pull_policy: never
  restart: unless-stopped
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-store-credentials: &store-credentials
  AWS_ACCESS_KEY_ID: stagedex
  AWS_SECRET_ACCESS_KEY: ${STAGEDEX_STORE_SECRET:?set it to a random string}

x-worker-environment: &worker-environment
  <<: *store-credentials
  AWS_ENDPOINT_URL: http://store:7702
  AWS_ALLOW_HTTP: "true"
  AWS_REGION: us-east-1
  STAGEDEX_STORE: s3://stagedex/cluster
  STAGEDEX_CLUSTER_KEY: ${STAGEDEX_CLUSTER_KEY:?set it to a random string}

x-node-environment: &node-environment
  <<: *worker-environment
  STAGEDEX_API_KEY: ${STAGEDEX_API_KEY:?set it to a random string}

services:
  store:
    <<: *container
    command: [store, --data-dir=/data, --listen=0.0.0.0:7702]
    environment: *store-credentials
    volumes: ["store:/data"]

  coordinator:
    <<: *container
    command: [coordinator, --listen=0.0.0.0:7701, --min-read-size=256KiB]
    environment: *node-environment
    depends_on: [store]
    deploy:
      replicas: 2

  query-node:
    <<: *container
    command: [query-node, --listen=0.0.0.0:7700]
    environment: *node-environment
    depends_on: [store]
    ports: ["127.0.0.1:7700:7700"]
    mem_limit: 4g

  worker:
    <<: *container
    command: [worker, --threads=2]
    environment: *worker-environment
    depends_on: [store]
    mem_limit: 2g
    deploy:
      replicas: 2

volumes:
  store:
