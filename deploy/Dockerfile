# `make image` needs no container engine, and is what the tests use. This is for pipelines that want a Dockerfile.
# From the repository's root: docker build -f deploy/Dockerfile -t shufflefair:0.4.0 .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=""
RUN make build VERSION="$VERSION"

# The binary is static. A shell is here only to make its directory.
FROM busybox:1.37
COPY --from=build /src/bin/shufflefair /usr/local/bin/shufflefair
RUN mkdir -p /var/lib/shufflefair && chown 7400:7400 /var/lib/shufflefair
USER 7400:7400
VOLUME /var/lib/shufflefair
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["shufflefair"]
