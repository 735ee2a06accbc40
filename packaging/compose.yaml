# A small cluster on one machine:
#   CROSSDOCK_SECRET=$(openssl rand -hex 32) CROSSDOCK_PASSWORD=... docker compose --file packaging/compose.yaml up
# Once it serves, add `--empty-stores, refuse` to the coordinator's command, so that lost volumes are never taken for new ones.
x-node: &node
  image: crossdock
  restart: unless-stopped
  stop_grace_period: 30s
  environment:
    CROSSDOCK_SECRET: ${CROSSDOCK_SECRET:?}

services:
  store:
    <<: *node
    command: [store]
    volumes: [tables:/var/lib/crossdock]

  coordinator:
    <<: *node
    command: [coordinator, --store, "http://store:9000"]
    environment:
      CROSSDOCK_SECRET: ${CROSSDOCK_SECRET:?}
      CROSSDOCK_PASSWORD: ${CROSSDOCK_PASSWORD:?}
    ports: ["127.0.0.1:5432:5432", "127.0.0.1:8080:8080", "127.0.0.1:8815:8815"]
    volumes: [coordinator:/var/lib/crossdock]

  worker:
    <<: *node
    command: [worker, --coordinator, "coordinator:7400", --memory, 2GiB, --cores, "2"]
    mem_limit: 2g
    deploy:
      replicas: 3

volumes:
  tables:
  coordinator:
