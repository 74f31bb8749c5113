package s3

import (
	"log/slog"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallowmere/shotfs/internal/config"
)

// fileCredentials is a credentials.Provider that follows the credentials file, so that
// a session token can be renewed without a restart. The library serializes its calls.
type fileCredentials struct {
	bucket    *config.Bucket
	keys      config.BucketCredentials
	loadTime  time.Time
	isFailing bool
}

func (f *fileCredentials) loadKeys() error {
	f.loadTime = time.Now()
	keys, err := f.bucket.LoadCredentials()
	if err == nil {
		f.keys = keys
	}
	return err
}

func (f *fileCredentials) IsExpired() bool { return time.Since(f.loadTime) > config.ReloadInterval }

func (f *fileCredentials) Retrieve() (credentials.Value, error) {
	err := f.loadKeys()
	if err != nil && !f.isFailing {
		slog.Error("keeping the previous credentials of the bucket", "error", err)
	}
	f.isFailing = err != nil
	return credentials.Value{
		AccessKeyID: f.keys.AccessKey, SecretAccessKey: f.keys.SecretKey, SessionToken: f.keys.SessionToken, SignerType: credentials.SignatureV4,
	}, nil
}

func (f *fileCredentials) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return f.Retrieve()
}
