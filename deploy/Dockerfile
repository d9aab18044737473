# From the repository's root: docker build --file deploy/Dockerfile --tag stagedex:0.6.0 .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --path crates/stagedex --root /usr/local

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /usr/local/bin/stagedex /usr/local/bin/
# A new volume takes its owner from this directory.
RUN install --directory --owner 10001 --group 10001 /data
USER 10001:10001
WORKDIR /data
ENV STAGEDEX_LOG_FORMAT=json
ENTRYPOINT ["stagedex"]
CMD ["--help"]
