package s3

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
)

const serviceLatency = 100 * time.Millisecond

// BenchmarkDeleteObjects uses a service that takes serviceLatency for a request, and 2 ms more for each key of a multi-object delete.
func BenchmarkDeleteObjects(b *testing.B) {
	bucket := openTestBucket(b, func(response http.ResponseWriter, request *http.Request) {
		var document struct{ Object []struct{ Key string } }
		_ = xml.NewDecoder(request.Body).Decode(&document)
		time.Sleep(serviceLatency + time.Duration(len(document.Object))*2*time.Millisecond)
		if request.Method == http.MethodDelete {
			response.WriteHeader(http.StatusNoContent)
			return
		}
		fmt.Fprint(response, "<DeleteResult>")
		for _, object := range document.Object {
			fmt.Fprintf(response, "<Deleted><Key>%s</Key></Deleted>", object.Key)
		}
		fmt.Fprint(response, "</DeleteResult>")
	})
	keys := make([]ObjectKey, core.MaxListCount)
	for index := range keys {
		keys[index].ID = core.NewChunkID()
	}
	for b.Loop() {
		require.NoError(b, bucket.DeleteChunks(b.Context(), keys))
	}
	b.ReportMetric(float64(b.N*len(keys))/b.Elapsed().Seconds(), "objects/s")
}

// BenchmarkThrottledReads has 256 callers read for 20 s from a service that accepts 200 requests a second. They share
// one volume's client, or 64, which leaves each the share of one of 660 volumes in 2,000 requests. Run it with -benchtime 1x.
func BenchmarkThrottledReads(b *testing.B) {
	for _, volumeCount := range []int{1, 64} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) { measureThrottledReads(b, volumeCount) })
	}
}

func measureThrottledReads(b *testing.B, volumeCount int) {
	const duration = 20 * time.Second
	var sentCount, acceptedCount atomic.Int64
	service := rate.NewLimiter(200, 20)
	serveRequest := func(response http.ResponseWriter, _ *http.Request) {
		sentCount.Add(1)
		isAccepted := service.Allow()
		if time.Sleep(serviceLatency); isAccepted {
			acceptedCount.Add(1)
			writeError(response, http.StatusNotFound, "NoSuchKey")
		} else {
			writeError(response, http.StatusServiceUnavailable, "SlowDown")
		}
	}
	var buckets []*Bucket
	for range volumeCount {
		buckets = append(buckets, openTestBucket(b, serveRequest))
	}
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var callers sync.WaitGroup
	for index := range 256 {
		callers.Go(func() {
			for core.Sleep(ctx, 10*time.Millisecond) == nil {
				_, _, _ = buckets[index%volumeCount].GetObject(ctx, core.NewChunkID().String())
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64(sentCount.Load())/duration.Seconds(), "sent/s")
	b.ReportMetric(float64(acceptedCount.Load())/duration.Seconds(), "accepted/s")
}
