package stripereader

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var reconstructedParts = promauto.NewCounter(prometheus.CounterOpts{
	Name: "shotfs_stripe_reconstructed_fragments_total", Help: "Ranges of fragments that direct reads computed from parity, because their volumes were slow or lacked them.",
})
