package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

// RaiseClusterVersion makes builds that do not support version refuse the store. Calls must not be concurrent.
func (s *Store) RaiseClusterVersion(version core.ClusterVersion) error {
	var storedVersion uint32
	if _, err := getValue(s.index, []byte{prefixVersion}, &storedVersion); err != nil || storedVersion >= version {
		return err
	}
	return s.index.Set([]byte{prefixVersion}, encodeFixed(nil, version), pebble.Sync)
}
