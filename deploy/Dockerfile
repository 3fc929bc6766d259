# Build from the repository's root: docker build -f deploy/Dockerfile -t qpost .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked -p qpost

FROM debian:bookworm-slim
RUN useradd --system --user-group --uid 740 qpost && install -d -o qpost -g qpost -m 0700 /var/lib/qpost
COPY --from=build /source/target/release/qpost /usr/local/bin/qpost
USER qpost
VOLUME /var/lib/qpost
EXPOSE 7400
ENTRYPOINT ["qpost"]
CMD ["server", "run", "--dir", "/var/lib/qpost"]
