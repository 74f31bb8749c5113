package volume

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	scopeGlobal  = pb.VolumeScope_VOLUME_SCOPE_GLOBAL
	scopePrimary = pb.VolumeScope_VOLUME_SCOPE_PRIMARY
	scopeRelay   = pb.VolumeScope_VOLUME_SCOPE_RELAY
	scopeSite    = pb.VolumeScope_VOLUME_SCOPE_SITE
	scopeNode    = pb.VolumeScope_VOLUME_SCOPE_NODE

	classDemand = pb.TrafficClass_TRAFFIC_CLASS_DEMAND
	classRepair = pb.TrafficClass_TRAFFIC_CLASS_REPAIR
)

// validateRequest checks the fields that all requests share. Code behind it
// converts chunk IDs without checking their length.
func validateRequest(ctx context.Context, scope pb.VolumeScope, chunks ...*pb.Chunk) error {
	if scope < scopeGlobal || scope > scopeNode {
		return core.Errorf(core.KindInvalid, "unknown scope %d", scope)
	}
	if caller := transport.GetPeerIdentity(ctx); scope != scopeGlobal && caller.Role != config.RoleVolume {
		return core.Errorf(core.KindPermission, "role %s may not use %v", caller.Role, scope)
	}
	if err := validateCount(len(chunks)); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if err := core.ValidateChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

func validateCount(chunkCount int) error {
	if chunkCount > core.MaxListCount {
		return core.Errorf(core.KindInvalid, "the request names %d chunks, the limit is %d", chunkCount, core.MaxListCount)
	}
	return nil
}

func validateClass(class pb.TrafficClass) error {
	if class < classDemand || class > classRepair {
		return core.Errorf(core.KindInvalid, "unknown traffic class %d", class)
	}
	return nil
}

func (s *server) getLocationName(location core.Location) string {
	return s.endpoint.Config().GetLocationName(location)
}

// validateLease checks that a client's lease is of this site. Zero would stamp a copy as committed.
func (s *server) validateLease(lease core.LeaseID) error {
	if lease.Site() != s.node.Site {
		return core.Errorf(core.KindInvalid, "lease %#x was not granted by site %s", uint64(lease), s.getLocationName(s.location))
	}
	return nil
}

// validateSave checks the header of a client's save.
func (s *server) validateSave(ctx context.Context, header *pb.SaveChunkRequest) error {
	allowed := core.LocationSet(header.GetAllowedLocations())
	return cmp.Or(validateRequest(ctx, scopeGlobal, header.GetChunk()), s.validateLease(core.LeaseID(header.GetLease())),
		s.validateResidency(allowed, s.location), validatePushOrder(header.GetPush(), allowed))
}

// validateResidency refuses to bring bytes to a location outside allowed.
func (s *server) validateResidency(allowed core.LocationSet, location core.Location) error {
	if !allowed.Contains(location) {
		return core.Errorf(core.KindPermission, "a residency rule excludes the chunk from %s", s.getLocationName(location))
	}
	return nil
}
