// Package bucket runs the dev cluster's S3 server, versitygw.
package bucket

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
	"github.com/versity/versitygw/s3api"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
)

// maxCopySize is the limit of CopyObject in Amazon S3.
const maxCopySize = 5 << 30

const (
	maxConnectionCount = 1 << 16
	maxPartCount       = 10000 // The limit of S3.
)

// Run serves cluster.Bucket from dataDirectory, over mutual TLS, until ctx ends.
// It needs a process of its own, because versitygw changes the working directory.
func Run(ctx context.Context, cluster *config.Cluster, dataDirectory string) error {
	keys, err := cluster.Bucket.LoadCredentials()
	if err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(cluster.CertificateDirectory, config.BucketName)
	if err != nil {
		return err
	}
	backend, err := openBackend(dataDirectory, cluster.Bucket.Name)
	if err != nil {
		return fmt.Errorf("open the bucket in %s: %w", dataDirectory, err)
	}
	addTLS := func(listener net.Listener) net.Listener {
		return tls.NewListener(listener, credentials.NewTLSConfig(""))
	}
	err = embedgw.RunVersityGW(ctx, backend, &embedgw.Config{
		RootUserAccess:    keys.AccessKey,
		RootUserSecret:    keys.SecretKey,
		Region:            cluster.Bucket.Region,
		Ports:             []string{GetAddress(cluster)},
		MaxConnections:    maxConnectionCount,
		MaxRequests:       maxConnectionCount,
		MultipartMaxParts: maxPartCount,
		KeepAlive:         true,
		Quiet:             true,
		S3Options:         []s3api.Option{s3api.WithWrapListener(addTLS)},
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// GetAddress returns the address that Run listens on.
func GetAddress(cluster *config.Cluster) string {
	return strings.TrimPrefix(cluster.Bucket.Endpoint, "https://")
}

// openBackend keeps object metadata in extended attributes, or in separate files
// on a file system without them.
func openBackend(dataDirectory, bucketName string) (*posix.Posix, error) {
	rootDirectory := filepath.Join(dataDirectory, "objects")
	if err := os.MkdirAll(filepath.Join(rootDirectory, bucketName), 0o700); err != nil {
		return nil, err
	}
	// The bucket keeps versions only after PutBucketVersioning.
	options := posix.PosixOpts{CopyObjectThreshold: maxCopySize, Fsync: true, VersioningDir: filepath.Join(dataDirectory, "versions")}
	if err := os.MkdirAll(options.VersioningDir, 0o700); err != nil {
		return nil, err
	}
	if (meta.XattrMeta{}).Test(rootDirectory) == nil {
		return posix.New(rootDirectory, meta.XattrMeta{}, options)
	}
	options.SideCarDir = filepath.Join(dataDirectory, "metadata")
	if err := os.MkdirAll(options.SideCarDir, 0o700); err != nil {
		return nil, err
	}
	metadata, err := meta.NewSideCar(options.SideCarDir)
	if err != nil {
		return nil, err
	}
	return posix.New(rootDirectory, metadata, options)
}
