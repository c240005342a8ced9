# One image for every role. docs/tutorial.md shows how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry --mount=type=cache,target=/src/target \
    make build && install -s target/release/freshet /usr/local/bin/

FROM debian:bookworm-slim
# Behind PostgreSQL, a replica needs the source's collations: see docs/locales.md.
RUN apt-get update && apt-get install -y --no-install-recommends locales libicu72 libssl3 ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && localedef -i en_US -f UTF-8 en_US.UTF-8
RUN useradd --system --uid 740 freshet && install -d -o freshet -m 700 /var/lib/freshet
COPY --from=build /usr/local/bin/freshet /usr/local/bin/
USER 740
VOLUME /var/lib/freshet
ENV FRESHET_DATA=/var/lib/freshet \
    FRESHET_LISTEN=0.0.0.0:7400 \
    FRESHET_PEER_LISTEN=0.0.0.0:7500 \
    FRESHET_HTTP=0.0.0.0:7600
EXPOSE 7400 7500 7600
ENTRYPOINT ["freshet"]
CMD ["--help"]
