package placement

import (
	"time"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
)

const (
	// While a location is silent, repair leaves free at least 1/saveReserveDivisor of what the site stores, so it stops
	// at 75% of the capacity. That is about a day of peak saves at a site of the documented size.
	saveReserveDivisor = 3
	// The time until a site is full extrapolates its growth during growthWindow, once minGrowthWindow has been measured.
	growthWindow    = 30 * time.Minute
	minGrowthWindow = 10 * time.Second
)

// isInSaveReserve reports whether the free space of a site is needed for saves. Leaving the reserve
// takes a tenth more, because each change starts a scan of the namespace.
func isInSaveReserve(volumes []volumeclient.NodeStatus, wasInReserve bool) bool {
	var storedBytes, availableBytes uint64
	for _, volume := range volumes {
		storedBytes, availableBytes = storedBytes+volume.Status.GetStoredBytes(), availableBytes+volume.Status.GetAvailableBytes()
	}
	reserve := storedBytes / saveReserveDivisor
	if wasInReserve {
		reserve += reserve / 10
	}
	return availableBytes < reserve
}

// growthMeter measures the net growth of a site's volumes. A volume that joins, leaves or is silent does not count as growth.
type growthMeter struct {
	storedBytesByVolume map[string]uint64
	growthBytes         int64
	samples             []growthSample // Oldest first.
}

type growthSample struct {
	time        time.Time
	growthBytes int64
}

// addSample returns the seconds until the volumes are full, or zero if they do not grow or that is not known yet.
func (m *growthMeter) addSample(now time.Time, volumes []volumeclient.NodeStatus) uint64 {
	var availableBytes uint64
	previous := m.storedBytesByVolume
	m.storedBytesByVolume = map[string]uint64{}
	for _, volume := range volumes {
		if volume.Status == nil {
			continue
		}
		name, storedBytes := volume.Status.GetNode(), volume.Status.GetStoredBytes()
		if previousBytes, isKnown := previous[name]; isKnown {
			m.growthBytes += int64(storedBytes) - int64(previousBytes)
		}
		m.storedBytesByVolume[name] = storedBytes
		availableBytes += volume.Status.GetAvailableBytes()
	}
	m.samples = append(m.samples, growthSample{now, m.growthBytes})
	for now.Sub(m.samples[0].time) > growthWindow {
		m.samples = m.samples[1:]
	}
	duration, growthBytes := now.Sub(m.samples[0].time), m.growthBytes-m.samples[0].growthBytes
	if duration < minGrowthWindow || growthBytes <= 0 || len(m.storedBytesByVolume) == 0 {
		return 0
	}
	const maxSeconds = 1 << 32
	return uint64(min(max(float64(availableBytes)/float64(growthBytes)*duration.Seconds(), 1), maxSeconds))
}
