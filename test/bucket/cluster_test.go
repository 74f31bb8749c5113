// Package bucket_test checks the use of the bucket on a dev cluster with kernel mounts.
package bucket_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/bucket"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	inlineSize = 2 << 10
	frameSize  = 200 << 10
	largeSize  = 9 << 20
)

type cluster struct {
	*harness.Cluster
	// client accesses the S3 server directly.
	client        *minio.Client
	httpTransport *http.Transport
}

func startCluster(t *testing.T, configure func(*config.Cluster), sites ...string) cluster {
	t.Helper()
	c := cluster{Cluster: harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, sites...), Configure: configure})}
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, endpoint.Close()) })
	keys, err := c.Config().Bucket.LoadCredentials()
	require.NoError(t, err)
	c.httpTransport = endpoint.NewBucketTransport()
	c.client, err = minio.New(bucket.GetAddress(c.Config()), &minio.Options{
		Creds: credentials.NewStaticV4(keys.AccessKey, keys.SecretKey, ""), Secure: true, Region: config.DefaultRegion, Transport: c.httpTransport,
	})
	require.NoError(t, err)
	return c
}

// listVersions returns every version and delete marker below prefix.
func (c cluster) listVersions(t *testing.T, prefix string) (versions []minio.ObjectInfo) {
	t.Helper()
	for version := range c.client.ListObjectsIter(t.Context(), c.Config().Bucket.Name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
		require.NoError(t, version.Err)
		versions = append(versions, version)
	}
	return versions
}

func (c cluster) waitUntilEmpty(t *testing.T, prefix string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if versions := c.listVersions(t, prefix); len(versions) > 0 {
			return fmt.Errorf("%d versions remain, such as %s", len(versions), versions[0].Key)
		}
		return nil
	})
}

func (c cluster) applyPolicy(t *testing.T, rules ...string) {
	t.Helper()
	c.Run(t, "policy", "apply", harness.WritePolicy(t, rules...))
}

func (c cluster) waitForAlignment(t *testing.T, path string) {
	t.Helper()
	c.Run(t, "wait", c.GetPath("lon", path), "--timeout", harness.WaitTimeout.String())
}

// waitForOutput repeats a command until it prints expected.
func (c cluster) waitForOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if result := harness.RunCommand(t, c.NewCommand(t, arguments...)); !strings.Contains(result.Stdout+result.Stderr, expected) {
			return fmt.Errorf("output of %q lacks %q:\n%s%s", arguments, expected, result.Stdout, result.Stderr)
		}
		return nil
	})
}

func (c cluster) listInstances(t *testing.T, path string) (locations []string) {
	t.Helper()
	var report struct{ Instances []struct{ Location string } }
	c.RunJSON(t, &report, "where", c.GetPath("lon", path))
	for _, instance := range report.Instances {
		locations = append(locations, instance.Location)
	}
	return locations
}

// applyToNodes calls operation for each node of site that has role.
func (c cluster) applyToNodes(t *testing.T, site string, role config.Role, operation func(name string) error) {
	t.Helper()
	var calls errgroup.Group
	for _, process := range c.ListProcesses() {
		if process.Site == site && process.Role == role {
			calls.Go(func() error { return operation(process.Name) })
		}
	}
	require.NoError(t, calls.Wait())
}

func (c cluster) restartVolumes(t *testing.T) {
	t.Helper()
	for _, site := range c.Config().Sites {
		c.applyToNodes(t, site.Name, config.RoleVolume, func(name string) error { return errors.Join(c.Stop(t.Context(), name), c.Start(t.Context(), name)) })
	}
	require.NoError(t, c.WaitUntilReady(t.Context()))
}

// s3Error is an injected response. The zero value passes the request on.
type s3Error struct {
	status int
	code   string
}

// faultServer is a reverse proxy in front of the S3 server.
type faultServer struct {
	*httptest.Server

	mutex       sync.Mutex
	selectError func(*http.Request) s3Error
}

// setFault installs selectError, whose calls are serialized, until the test ends.
func (f *faultServer) setFault(t *testing.T, selectError func(*http.Request) s3Error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.selectError = selectError
	t.Cleanup(f.clearFault)
}

func (f *faultServer) clearFault() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.selectError = func(*http.Request) s3Error { return s3Error{} }
}

// startFaultServer makes the volumes reach the bucket through a faultServer.
func (c cluster) startFaultServer(t *testing.T) *faultServer {
	t.Helper()
	discardedLog := log.New(io.Discard, "", 0)
	proxy := httputil.NewSingleHostReverseProxy(c.client.EndpointURL())
	proxy.Transport, proxy.ErrorLog = c.httpTransport, discardedLog
	f := &faultServer{}
	f.clearFault()
	f.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		f.mutex.Lock()
		injected := f.selectError(request)
		f.mutex.Unlock()
		if injected.status == 0 {
			proxy.ServeHTTP(response, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(injected.status)
		fmt.Fprintf(response, "<Error><Code>%s</Code><Message>injected</Message></Error>", injected.code)
	}))
	certificate, err := pki.LoadCredentials(c.Config().CertificateDirectory, config.BucketName)
	require.NoError(t, err)
	f.Listener, f.Config.ErrorLog = tls.NewListener(f.Listener, certificate.NewTLSConfig("")), discardedLog
	f.Start()
	t.Cleanup(func() { require.NoError(t, f.Config.Close()) })
	require.NoError(t, c.UpdateConfig(func(draft *config.Cluster) { draft.Bucket.Endpoint = "https://" + f.Listener.Addr().String() }))
	c.restartVolumes(t)
	return f
}
