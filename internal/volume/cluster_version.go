package volume

import (
	"log/slog"

	"github.com/tallowmere/shotfs/internal/core"
)

// applyClusterVersion excludes builds that do not support version from this volume's store and connections.
func (s *server) applyClusterVersion(version core.ClusterVersion) {
	s.endpoint.SetClusterVersion(version)
	if err := s.disk.store.RaiseClusterVersion(version); err != nil {
		slog.Warn("cannot record the cluster version in the store", "version", version, "error", err)
	}
}
