package delegation

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A recall tells its holder that a name changes. So a mount whose certificate has a subtree
// sends the name of each key, and its relay grants only those that the mount may look up.

const (
	// refusedKey stands for a key that is recalled at once.
	refusedKey keyHash = 0
	// maxConfinedSessionDuration bounds how long a mount keeps the keys of a directory that has left its subtree.
	maxConfinedSessionDuration = time.Minute
)

// AuthorizeFunc reports, for each of names, whether a mount may look it up. The names "" and "/" stand for the parent itself.
type AuthorizeFunc func(names []*pb.Link) ([]bool, error)

// listTableKeys returns the table's hash of each key of request. authorize is nil unless the session is confined.
func listTableKeys(request *pb.DelegationRequest, authorize AuthorizeFunc) ([]keyHash, error) {
	if authorize == nil {
		return request.GetKeys(), nil
	}
	names, tableKeys := request.GetNames(), make([]keyHash, len(request.GetKeys()))
	if len(names) != len(tableKeys) || len(names) == 0 || len(names) > maxSessionKeyCount {
		return tableKeys, nil
	}
	isAllowedByIndex, err := authorize(names)
	for index, isAllowed := range isAllowedByIndex {
		if isAllowed {
			tableKeys[index] = MakeNameKey(core.InodeID(names[index].GetParent()), string(names[index].GetName())).computeSecureHash()
		}
	}
	return tableKeys, err
}
