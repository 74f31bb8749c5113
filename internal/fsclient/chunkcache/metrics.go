package chunkcache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var loadedBytes = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shotfs_client_loaded_bytes_total", Help: "Bytes loaded into the memory cache, by source.",
}, []string{"source"})
