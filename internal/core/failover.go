package core

// RelayHeader is the gRPC metadata key with which a call of Meta.Mutate asks a replica to pass it to the leader.
const RelayHeader = "shotfs-relay"

// IsNodeFailure reports whether another meta node, or the same one later, may succeed.
func IsNodeFailure(err error) bool {
	kind := GetKind(err)
	return kind == KindUnavailable || kind == KindNotLeader || kind == KindTimeout || kind == KindCanceled
}
