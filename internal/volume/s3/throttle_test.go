package s3

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestRequestRateFollowsWhatTheServiceAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, callerCount, roundTrip = 200, 256, 50 * time.Millisecond
		bucket, service := &Bucket{}, rate.NewLimiter(capacity, capacity/10)
		var keyCount atomic.Int64
		measureRates := func(duration time.Duration) (sentRate, acceptedRate float64) {
			var sentCount, acceptedCount atomic.Int64
			var callers sync.WaitGroup
			endTime := time.Now().Add(duration)
			for range callerCount {
				callers.Go(func() {
					for ; time.Now().Before(endTime); time.Sleep(time.Millisecond) {
						_ = bucket.sendRequest(t.Context(), operationGet, fmt.Sprint(keyCount.Add(1)), func() error {
							defer time.Sleep(roundTrip)
							if sentCount.Add(1); !service.Allow() {
								return minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
							}
							acceptedCount.Add(1)
							return nil
						})
					}
				})
			}
			callers.Wait()
			return float64(sentCount.Load()) / duration.Seconds(), float64(acceptedCount.Load()) / duration.Seconds()
		}
		sentRate, acceptedRate := measureRates(time.Minute)
		t.Logf("%.0f requests a second were sent, and %.0f accepted", sentRate, acceptedRate)
		require.Less(t, sentRate, 1.5*capacity)
		require.Greater(t, acceptedRate, 0.8*capacity)

		service.SetLimit(rate.Inf)
		time.Sleep(limitLifetime)
		_, acceptedRate = measureRates(time.Second)
		require.Greater(t, acceptedRate, 10.0*capacity)
	})
}

func TestMultiObjectDeleteLeavesNoKeyUnaccounted(t *testing.T) {
	const keyCount = 2*deletionBatchSize + 1
	for name, test := range map[string]struct {
		batchStatus     int
		errorCode       string // Of every tenth key, in its first batch.
		singleCount     int
		expectedFailure core.ErrorKind
	}{
		"all deleted":         {http.StatusOK, "", 1, 0},
		"some throttled":      {http.StatusOK, "SlowDown", 1, 0},
		"some denied":         {http.StatusOK, "AccessDenied", 1 + keyCount/10, 0},
		"some without answer": {http.StatusOK, "InvalidArgument", 1 + keyCount/10, 0},
		"not implemented":     {http.StatusNotImplemented, "", keyCount, 0},
		"server error":        {http.StatusInternalServerError, "", keyCount, 0},
		"throttled":           {http.StatusServiceUnavailable, "", 1, core.KindUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			var mutex sync.Mutex
			var singleCount int
			isStored, hasFailed := map[string]bool{}, map[string]bool{}
			bucket := openTestBucket(t, func(response http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if request.Method == http.MethodDelete {
					singleCount++
					delete(isStored, path.Base(request.URL.Path))
					response.WriteHeader(http.StatusNoContent)
					return
				}
				var document struct{ Object []struct{ Key string } }
				assert.NoError(t, xml.NewDecoder(request.Body).Decode(&document))
				response.WriteHeader(test.batchStatus)
				if test.batchStatus != http.StatusOK {
					return
				}
				fmt.Fprint(response, "<DeleteResult>")
				for _, object := range document.Object {
					if test.errorCode != "" && object.Key[len(object.Key)-1] == '9' && !hasFailed[object.Key] {
						hasFailed[object.Key] = true
						fmt.Fprintf(response, "<Error><Key>%s</Key><Code>%s</Code></Error>", object.Key, test.errorCode)
					} else {
						delete(isStored, object.Key)
						fmt.Fprintf(response, "<Deleted><Key>%s</Key></Deleted>", object.Key)
					}
				}
				fmt.Fprint(response, "</DeleteResult>")
			})
			var keys []string
			for index := range keyCount {
				keys = append(keys, fmt.Sprint("key", index))
				isStored[keys[index]] = true
			}
			err := bucket.DeleteObjects(t.Context(), keys)
			mutex.Lock()
			defer mutex.Unlock()
			require.Equal(t, test.singleCount, singleCount)
			if test.batchStatus == http.StatusServiceUnavailable {
				coretest.RequireKind(t, test.expectedFailure, err)
			} else {
				require.NoError(t, err)
				require.Empty(t, isStored)
			}
		})
	}
}
