package config

import (
	"fmt"
	"os"

	"github.com/tallowmere/shotfs/internal/core"
)

// Bucket is the S3 bucket that all sites share.
type Bucket struct {
	Endpoint        string `yaml:"endpoint"` // A URL: https://HOST[:PORT].
	Name            string `yaml:"name"`
	Region          string `yaml:"region,omitempty"`
	CredentialsFile string `yaml:"credentials_file"`
	// MutualTLS means that the server has the cluster's certificate "bucket" and
	// requires client certificates. Otherwise the system's roots verify it.
	MutualTLS bool `yaml:"mutual_tls,omitempty"`
}

// BucketCredentials is the content of Bucket.CredentialsFile.
type BucketCredentials struct {
	AccessKey string `json:"-" yaml:"access_key"`
	SecretKey string `json:"-" yaml:"secret_key"`
	// SessionToken accompanies temporary keys.
	SessionToken string `json:"-" yaml:"session_token,omitempty"`
}

// String keeps the keys out of logs.
func (BucketCredentials) String() string { return "[redacted]" }

// LoadCredentials reads CredentialsFile. Its errors never quote the file's content.
func (b *Bucket) LoadCredentials() (BucketCredentials, error) {
	content, err := ReadSecretFile(b.CredentialsFile)
	if err != nil {
		return BucketCredentials{}, err
	}
	var credentials BucketCredentials
	if _, err := DecodeYAML(content, &credentials); err != nil || credentials.AccessKey == "" || credentials.SecretKey == "" {
		return BucketCredentials{}, core.Errorf(core.KindInvalid, "%s must be YAML with values for access_key and secret_key, and no other key than session_token", b.CredentialsFile)
	}
	return credentials, nil
}

// ReadSecretFile returns the content of a file that holds a key. It refuses a
// file that every user may read or write.
func ReadSecretFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read secret: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o006 != 0 {
		return nil, core.Errorf(core.KindInvalid, "%s holds a secret but has mode %04o: run chmod o-rw on it", path, mode)
	}
	return ReadFile(path, MaxFileSize)
}
