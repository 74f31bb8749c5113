package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/harness"
)

const saveTimeout = 10 * time.Second

var (
	slowDown     = s3Error{http.StatusServiceUnavailable, "SlowDown"}
	accessDenied = s3Error{http.StatusForbidden, "AccessDenied"}
)

func shortenSaveTimeout(draft *config.Cluster) { draft.SaveTimeout = config.Duration(saveTimeout) }

func failReads(pathPart string, injected s3Error) func(*http.Request) s3Error {
	return func(request *http.Request) s3Error {
		if request.Method == http.MethodGet && strings.Contains(request.URL.Path, pathPart) {
			return injected
		}
		return s3Error{}
	}
}

func TestBucketErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shortenSaveTimeout, "lon")
	faults := c.startFaultServer(t)

	t.Run("partial throttling causes no error", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		var throttledCount atomic.Int64
		faults.setFault(t, func(*http.Request) s3Error {
			if random.IntN(20) != 0 {
				return s3Error{}
			}
			throttledCount.Add(1)
			return slowDown
		})
		c.WriteFiles(t, "lon", "throttled", append(slices.Repeat([]int{frameSize}, 30), largeSize)...)
		for range 3 {
			require.Contains(t, c.Run(t, "fsck"), " 0 with problems")
		}
		require.Greater(t, throttledCount.Load(), int64(5))
	})

	for injected, maxPutCount := range map[s3Error]int64{slowDown: 200, accessDenied: 60} {
		t.Run(injected.code+" is reported and backed off from", func(t *testing.T) {
			var putCount atomic.Int64
			faults.setFault(t, func(request *http.Request) s3Error {
				// A stamp shares the chunks' breaker, which its success would close.
				if request.Method != http.MethodPut || strings.Contains(request.URL.Path, "/log/") {
					return s3Error{}
				}
				putCount.Add(1)
				return injected
			})
			var saves sync.WaitGroup
			startTime := time.Now()
			for index := range 20 {
				saves.Go(func() {
					assert.ErrorIs(t, os.WriteFile(c.GetPath("lon", fmt.Sprint(injected.code, index)), coretest.GenerateData(frameSize), 0o644), syscall.EIO)
				})
			}
			saves.Wait()
			t.Logf("%d PUT requests in %v", putCount.Load(), time.Since(startTime))
			require.LessOrEqual(t, putCount.Load(), maxPutCount)
			c.waitForOutput(t, injected.code, "status")
			c.waitForOutput(t, injected.code, "errors", c.GetPath("lon"))

			faults.clearFault()
			c.WriteFiles(t, "lon", "after-"+injected.code, slices.Repeat([]int{frameSize}, 10)...)
		})
	}

	t.Run("saves stop counting objects that cannot be read", func(t *testing.T) {
		faults.setFault(t, failReads("/chunks-v2/", accessDenied))
		harness.WaitUntil(t, func() error {
			if os.WriteFile(c.GetPath("lon", "unreadable.exr"), coretest.GenerateData(frameSize), 0o644) == nil {
				return errors.New("the save succeeded")
			}
			return nil
		})
	})

	t.Run("an interrupted rebuild serves nothing and can be repeated", func(t *testing.T) {
		files := c.WriteFiles(t, "lon", "rebuilt", inlineSize, frameSize)
		faults.setFault(t, failReads("/pages/", accessDenied))
		require.NoError(t, errors.Join(c.Kill(t.Context(), "lon"), c.WipeDisk("lon")))
		c.startNodes(t)
		c.waitForOutput(t, accessDenied.code, "site", "rebuild", "lon")
		require.NoError(t, c.Kill(t.Context(), "lon"))
		faults.clearFault()
		c.startNodes(t)
		c.waitForOutput(t, "a rebuild from the bucket was interrupted", "status")
		c.rebuildSite(t)
		require.NoError(t, c.CheckContents("lon", files))
	})

	t.Run("a renewed session token is sent without a restart", func(t *testing.T) {
		var latestToken atomic.Value
		faults.setFault(t, func(request *http.Request) s3Error {
			latestToken.Store(request.Header.Get("X-Amz-Security-Token"))
			return s3Error{}
		})
		keys, err := c.Config().Bucket.LoadCredentials()
		require.NoError(t, err)
		for _, keys.SessionToken = range []string{"first-token", "second-token"} {
			require.NoError(t, config.WriteYAML(c.Config().Bucket.CredentialsFile, keys, 0o600))
			require.Eventually(t, func() bool { return latestToken.Load() == keys.SessionToken }, harness.WaitTimeout, 10*time.Millisecond)
		}
	})
}

func TestUnreadableObjectsDoNotCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon", "van")
	faults := c.startFaultServer(t)
	c.applyPolicy(t, "match: /listed/**, place_on: [van, bucket]")
	files := c.WriteFiles(t, "lon", "listed", frameSize)
	c.waitForAlignment(t, "listed")
	c.applyPolicy(t, "match: /listed/**, place_on: [van, bucket]", "match: /uploaded/**, durability: site")
	maps.Copy(files, c.WriteFiles(t, "lon", "uploaded", frameSize))

	faults.setFault(t, failReads("/chunks-v2/", s3Error{http.StatusForbidden, "InvalidObjectState"}))
	c.applyPolicy(t, "match: /**, place_on: [van, bucket], evict_origin: true")
	c.waitForOutput(t, "InvalidObjectState", "wait", c.GetPath("lon", "uploaded"), "--timeout", "1s")
	c.waitForOutput(t, "a surplus copy is kept", "wait", c.GetPath("lon", "listed"), "--timeout", "1s")
	require.NotContains(t, c.listInstances(t, "uploaded/0.exr"), "bucket")
	for path := range files {
		require.Contains(t, c.listInstances(t, path), "lon")
	}
	c.waitForOutput(t, "InvalidObjectState", "fsck", c.GetPath("lon", "listed"))

	faults.clearFault()
	c.waitForAlignment(t, "")
	for path := range files {
		require.ElementsMatch(t, []string{"van", "bucket"}, c.listInstances(t, path))
	}
	require.NoError(t, c.CheckContents("lon", files))

	t.Run("a sweep takes one listing per volume", func(t *testing.T) {
		const volumeCount, maxSweepCount = 6, 3
		var listingCount atomic.Int64
		faults.setFault(t, func(request *http.Request) s3Error {
			if strings.HasPrefix(request.URL.Query().Get("prefix"), "chunks-v2/") {
				listingCount.Add(1)
			}
			return s3Error{}
		})
		c.applyPolicy(t, "match: /**, exclude_from: bucket") // Its enforcement needs a sweep by every volume.
		c.waitForAlignment(t, "")
		require.GreaterOrEqual(t, listingCount.Load(), int64(volumeCount))
		require.LessOrEqual(t, listingCount.Load(), int64(maxSweepCount*volumeCount))
	})
}

// The test is not parallel, because the nodes inherit this process's environment.
func TestBucketIsReachedThroughHTTPSProxy(t *testing.T) {
	c := startCluster(t, nil, "lon")
	var bucketAddress string
	var tunnelCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !assert.Equal(t, http.MethodConnect+" "+bucketAddress, request.Method+" "+request.Host) {
			return
		}
		server, err := net.Dial("tcp", c.client.EndpointURL().Host)
		if err != nil {
			response.WriteHeader(http.StatusBadGateway)
			return
		}
		defer server.Close()
		response.WriteHeader(http.StatusOK)
		client, _, err := http.NewResponseController(response).Hijack()
		if assert.NoError(t, err) {
			defer client.Close()
			tunnelCount.Add(1)
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(server, client)
		}
	}))
	t.Cleanup(proxy.Close)
	// Go bypasses the proxy for a numeric loopback address. A direct connection to this one fails its TLS handshake.
	bucketAddress = fmt.Sprintf("bucket.localhost:%d", proxy.Listener.Addr().(*net.TCPAddr).Port)
	for name, value := range map[string]string{"HTTPS_PROXY": proxy.URL, "NO_PROXY": "", "no_proxy": ""} {
		t.Setenv(name, value)
	}
	require.NoError(t, c.UpdateConfig(func(draft *config.Cluster) { draft.Bucket.Endpoint = "https://" + bucketAddress }))
	c.restartVolumes(t)

	c.WriteFiles(t, "lon", "shot", inlineSize, frameSize)
	require.Len(t, c.listVersions(t, "chunks-v2/"), 1)
	require.Positive(t, tunnelCount.Load())
	c.Run(t, "fsck")
}
