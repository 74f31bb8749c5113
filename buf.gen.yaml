version: v2
plugins:
  - local: protoc-gen-go
    out: proto/pb
    opt: paths=source_relative
  - local: protoc-gen-go-grpc
    out: proto/pb
    opt: paths=source_relative
