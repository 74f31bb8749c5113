package fanout

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
)

var causeByKind = map[core.ErrorKind]string{
	core.KindChunkMissing: "missing", core.KindCorrupt: "corrupt", core.KindUnreachable: "silent", core.KindTimeout: "slow",
}

var (
	peerBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_fanout_bytes_total", Help: "Bytes of hot chunks exchanged with other mounts.",
	}, []string{"direction"})
	failedPeerReads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_fanout_failed_reads_total", Help: "Reads from another mount that a volume had to complete.",
	}, []string{"cause"})
)
