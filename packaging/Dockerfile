FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates curl && rm -rf /var/lib/apt/lists/* \
    && install --directory --owner 10001 --group 10001 /var/lib/crossdock
COPY --from=build /source/target/release/crossdock /usr/local/bin/crossdock
USER 10001:10001
ENV CROSSDOCK_DIR=/var/lib/crossdock CROSSDOCK_HOST=0.0.0.0
EXPOSE 5432 7400 8080 8815 9000
ENTRYPOINT ["crossdock"]
