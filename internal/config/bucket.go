package config

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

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
	// Redundancy is RedundancyMultiSite if the service itself survives the loss of a site. A rule can then make it a
	// file's only location, which frees the sites' disks. It is off by default because shotfs cannot check the claim, and
	// those files are unreadable during an outage of the bucket. Turn it on to archive finished shows on such a
	// service. See journal/archive.md.
	Redundancy string `yaml:"redundancy,omitempty"`
	// StorageClass is that of chunks. Empty leaves it to the service.
	StorageClass string `yaml:"storage_class,omitempty"`
}

// The values of Bucket.Redundancy. Empty means RedundancySingleSite.
const (
	RedundancySingleSite = "single_site"
	RedundancyMultiSite  = "multi_site"
)

var (
	// Other services define classes of their own, so no list of the valid ones exists. An upload's read-back finds the rest of these.
	classesThatNeedRestore = []string{"GLACIER", "DEEP_ARCHIVE"}
	singleSiteClasses      = []string{"ONEZONE_IA", "EXPRESS_ONEZONE", "REDUCED_REDUNDANCY", "OUTPOSTS", "SNOW"}
	storageClassPattern    = regexp.MustCompile(`^[A-Z0-9_.-]{0,64}$`)
)

// IsMultiSite reports whether the bucket, which may be nil, has RedundancyMultiSite.
func (b *Bucket) IsMultiSite() bool { return b != nil && b.Redundancy == RedundancyMultiSite }

func (n *normalizer) normalizeBucketStorage(bucket *Bucket, path Path) {
	bucket.Redundancy, bucket.StorageClass = strings.ToLower(bucket.Redundancy), strings.ToUpper(bucket.StorageClass)
	n.requiref(slices.Contains([]string{"", RedundancySingleSite, RedundancyMultiSite}, bucket.Redundancy), path.Append("redundancy"),
		"redundancy is %q, expected %s or %s", bucket.Redundancy, RedundancySingleSite, RedundancyMultiSite)
	class, classPath := bucket.StorageClass, path.Append("storage_class")
	n.requiref(storageClassPattern.MatchString(class), classPath, "storage_class is %q, expected a name such as STANDARD_IA", class)
	n.requiref(!slices.Contains(classesThatNeedRestore, class), classPath, "storage_class %s cannot be read without a restore; use one such as GLACIER_IR", class)
	n.requiref(!bucket.IsMultiSite() || !slices.Contains(singleSiteClasses, class), classPath, "storage_class %s is too little for redundancy %s", class, RedundancyMultiSite)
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
