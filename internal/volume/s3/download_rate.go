package s3

import (
	"io"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// A download is slow if it stays below minDownloadRate, in bytes per second, in slowSampleCount successive
	// samples of at least rateSampleDuration. A pause of this process or of the link lowers only one.
	minDownloadRate    = 64 << 10
	slowSampleCount    = 2
	rateSampleDuration = time.Second
	// slowDownloadLifetime is how long HasSlowDownloads remembers one.
	slowDownloadLifetime = 10 * time.Second
)

// HasSlowDownloads reports whether a chunk has recently arrived at less than minDownloadRate. Such a
// request does not fail, because the bucket may be its only source.
func (b *Bucket) HasSlowDownloads() bool {
	return time.Since(b.slowDownloads.GetTime()) < slowDownloadLifetime
}

// rateSampler is a response body that records in slowDownloads when it is slow.
type rateSampler struct {
	body          io.Reader
	slowDownloads *core.Progress
	startTime     time.Time // Of the current sample.
	byteCount     int       // In the current sample.
	slowCount     int       // Of the samples since the latest one that was not slow.
}

func (s *rateSampler) Read(buffer []byte) (int, error) {
	byteCount, err := s.body.Read(buffer)
	s.byteCount += byteCount
	if duration := time.Since(s.startTime); duration >= rateSampleDuration {
		if float64(s.byteCount) >= minDownloadRate*duration.Seconds() {
			s.slowCount = 0
		} else if s.slowCount++; s.slowCount >= slowSampleCount {
			s.slowDownloads.Record()
		}
		s.startTime, s.byteCount = time.Now(), 0
	}
	return byteCount, err
}
