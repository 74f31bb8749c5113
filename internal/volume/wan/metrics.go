package wan

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Label values, indexed by direction and by pb.TrafficClass.
var (
	directionLabels = [...]string{"sent", "received"}
	classLabels     = [...]string{"demand", "presync_high", "presync_normal", "presync_low", "repair", "demand"}
)

var (
	linkBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_link_bytes_total", Help: "Chunk bytes that this volume moved over the WAN.",
	}, []string{"location", "direction", "class"})
	linkWaitSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "shotfs_volume_link_wait_seconds", Help: "Time that a piece waited for its link.",
	}, []string{"class"})
)
