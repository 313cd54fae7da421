# Build it at the root of the repository: docker build --file examples/deploy/Dockerfile --tag troth .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --package troth --no-default-features && strip --strip-debug target/release/troth

FROM debian:bookworm-slim
RUN useradd --uid 1000 --create-home troth
COPY --from=build /src/target/release/troth /usr/local/bin/
USER troth
EXPOSE 7400 7449 7449/udp 7450
ENTRYPOINT ["troth"]
CMD ["serve", "/server"]
