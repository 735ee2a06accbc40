# A small cluster on one machine:
#   export CROSSDOCK_SECRET=$(openssl rand -hex 32) CROSSDOCK_PASSWORD=...
#   docker compose --file packaging/compose.yaml up --detach
#   docker compose --file packaging/compose.yaml run --rm init      # only once, to create the cluster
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
    # A store whose host has a new name waits for `crossdock recover`.
    hostname: store
    volumes: [tables:/var/lib/crossdock]

  # The profile keeps it out of `up`, so a volume that is lost is never taken for a new one.
  init:
    <<: *node
    command: [init, --store, "http://store:9000"]
    profiles: [init]
    restart: "no"

  coordinator:
    <<: *node
    # Its ports are published only on this machine's loopback, but clients reach it from the bridge's address.
    command: [coordinator, --store, "http://store:9000", --plain-passwords]
    environment:
      CROSSDOCK_SECRET: ${CROSSDOCK_SECRET:?}
      CROSSDOCK_PASSWORD: ${CROSSDOCK_PASSWORD:?}
    ports: ["127.0.0.1:5432:5432", "127.0.0.1:8080:8080", "127.0.0.1:8815:8815"]
    volumes: [coordinator:/var/lib/crossdock]

  # After a restart the coordinator waits for each worker by its host's name, so the names must not change.
  worker1: &worker
    <<: *node
    command: [worker, --coordinator, "coordinator:7400", --memory, 2GiB, --cores, "2"]
    mem_limit: 2g
    hostname: worker1
  worker2: {<<: *worker, hostname: worker2}
  worker3: {<<: *worker, hostname: worker3}

volumes:
  tables:
  coordinator:
