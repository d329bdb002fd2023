# docs/operations.md shows how to run a node from this image.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o /qcmesh ./cmd/qcmesh

# The binary is static, and trusts only the mesh's own CA, so the image needs nothing else.
FROM scratch
COPY --from=build /qcmesh /qcmesh
# Mount the node's directory and its anchorDirectory, such as /var/lib/qcmesh-anchors, from the host.
# There is no VOLUME, because an anonymous volume would lose the journal with the container.
USER 65532:65532
ENTRYPOINT ["/qcmesh"]
