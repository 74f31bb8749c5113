package fsclient

import (
	"path"
	"regexp"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

// minPushLength leaves small chunks to pre-sync, for which one round trip after the commit suffices.
const minPushLength = stripe.MinChunkLength

// temporaryNamePattern matches NAME.tmp, NAME.part.1234, .NAME.tmp and rsync's .NAME.Ab3dEf. Exactly one group matches NAME.
var temporaryNamePattern = regexp.MustCompile(`(?s)^(?:\.?(.+?)[._-](?i:tmp|temp|part|partial)[._-]?[0-9A-Za-z]*|\.(.+)\.[0-9A-Za-z]{6})$`)

var pushClassByPriority = map[policy.Priority]pb.TrafficClass{
	policy.PriorityHigh:   pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH,
	policy.PriorityNormal: pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_NORMAL,
	policy.PriorityLow:    pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_LOW,
}

// predictFinalPath returns the path to which a file with a temporary name is likely to be renamed, or "".
func predictFinalPath(filePath string) string {
	directory, name := path.Split(filePath)
	groups := temporaryNamePattern.FindStringSubmatch(name)
	if groups == nil {
		return ""
	}
	return directory + groups[1] + groups[2]
}

// planPush returns the order for the new chunks of a file, or nil. active must not be newer than the policy of observed.
func (c *Client) planPush(observed *observation, active *activePolicy) *pb.PushOrder {
	objective := observed.objective
	if finalPath := predictFinalPath(observed.path); finalPath != "" && objective.PlaceOn == 0 {
		objective, _ = c.evaluatePolicy([]string{finalPath}, observed.size) // The policy has been parsed before.
	}
	sites := (objective.PlaceOn & observed.objective.Allowed).Without(core.LocationBucket).Without(c.options.Site.Location())
	if sites == 0 || active == nil {
		return nil
	}
	return &pb.PushOrder{Sites: uint64(sites), TrafficClass: pushClassByPriority[objective.Priority], ResidencyRevision: active.residencyRevision}
}

// beginPush returns the order for a chunk of length bytes that may be stored at allowed, or nil.
func (s *chunkStore) beginPush(length int, allowed core.LocationSet) *pb.PushOrder {
	order := s.pushOrder.Load()
	if order == nil || length < minPushLength || core.LocationSet(order.GetSites())&^allowed != 0 {
		return nil
	}
	s.pushedSites.Or(order.GetSites())
	return order
}

// addPushedSites returns chunks with the sites to which they may have been pushed among their locations, for a discard.
func (s *chunkStore) addPushedSites(chunks []*pb.Chunk) []*pb.Chunk {
	sites := s.pushedSites.Load()
	if sites == 0 {
		return chunks
	}
	extended := make([]*pb.Chunk, len(chunks))
	for index, chunk := range chunks {
		extended[index] = proto.CloneOf(chunk)
		if chunk.GetLocations() != 0 { // Otherwise the discard goes everywhere.
			extended[index].Locations |= sites
		}
	}
	return extended
}
