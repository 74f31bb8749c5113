package volume

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	diskBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_volume_disk_bytes", Help: "Disk space: capacity, available, stored, fragments (a part of stored) or cached.",
	}, []string{"kind"})
	storedChunks = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_volume_chunks", Help: "Durable copies on this volume.",
	})
	damagedChunks = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shotfs_volume_damaged_chunks", Help: "Corrupt or lost copies that wait for repair.",
	})
	linkUp = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shotfs_volume_link_up", Help: "1 if the location answers over the direct link.",
	}, []string{"location"})
	saveSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "shotfs_volume_save_seconds", Help: "Duration of chunk saves, including admission.",
	})
	readBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_read_bytes_total", Help: "Bytes served from the store, the cache or a fetch.",
	}, []string{"source"})
	fragmentReads = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_fragment_reads_total", Help: "Ranges of fragments that this volume read from a sibling, or by a reconstruction.",
	}, []string{"source"})
	uncodedSaves = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_uncoded_saves_total", Help: "Chunks stored as whole copies because too few machines took their fragments.",
	})
	stripeSaves = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "shotfs_volume_stripe_saves_total", Help: "Saves whose writers offered to send the fragments: saved, or declined or failed and so repeated as whole chunks.",
	}, []string{"result"})
	failedFetches = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_failed_fetches_total", Help: "Pieces that no location delivered.",
	})
	redirectedReads = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_redirected_reads_total", Help: "Reads of hot chunks that were sent to other volumes.",
	})
	referredBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_referred_bytes_total", Help: "Bytes of hot chunks whose readers were referred to a mount.",
	})
	slowSaveWrites = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_slow_save_writes_total", Help: "Saved chunks whose write took over 50 ms longer than the queued saves explain.",
	})
	cacheWriteErrors = promauto.NewCounter(prometheus.CounterOpts{
		Name: "shotfs_volume_cache_write_errors_total", Help: "Fetched pieces that could not be cached.",
	})
)
