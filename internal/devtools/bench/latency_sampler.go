package bench

import "time"

// LatencySampler builds a LatencySummary for another package. It is safe for concurrent use.
type LatencySampler struct{ recorder latencyRecorder }

// NewLatencySampler returns a sampler for which an operation that exceeds timeout is a miss.
func NewLatencySampler(timeout time.Duration) *LatencySampler {
	return &LatencySampler{latencyRecorder{timeout: timeout}}
}

// AddSample adds an operation, which is a miss if err is not nil.
func (s *LatencySampler) AddSample(latency time.Duration, err error) {
	s.recorder.recordSample(latency, err)
}

// BuildSummary summarizes the samples so far.
func (s *LatencySampler) BuildSummary() LatencySummary { return s.recorder.buildSummary() }
