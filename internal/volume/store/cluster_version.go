package store

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

// RaiseClusterVersion makes builds that do not support version refuse the store. Calls must not be concurrent.
func (s *Store) RaiseClusterVersion(version core.ClusterVersion) error {
	if max(s.version.Load(), formatVersion) >= version {
		return nil
	}
	batch := s.index.NewBatch()
	defer batch.Close()
	err := batch.Set([]byte{prefixVersion}, encodeFixed(nil, version), nil)
	if err == nil && version >= core.ClusterVersion5 {
		err = batch.Set([]byte{prefixRuns}, encodeFixed(nil, s.runs), nil)
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil {
		s.version.Store(version)
		slog.Info("raised the format version of the store", "version", version)
	}
	return err
}

// GetClusterVersion returns the highest version that RaiseClusterVersion has recorded.
func (s *Store) GetClusterVersion() core.ClusterVersion { return s.version.Load() }

// HasClusterVersion reports whether the store has run in a cluster of version, which must be above 2, or later.
func (s *Store) HasClusterVersion(version core.ClusterVersion) bool {
	return s.version.Load() >= version
}

// AcceptsFragments reports whether the builds that know only whole copies refuse the store.
func (s *Store) AcceptsFragments() bool { return s.HasClusterVersion(core.ClusterVersion3) }
