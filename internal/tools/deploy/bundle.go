package deploy

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
)

// WriteBundle adds what the holder of a certificate needs to its bundle, and
// returns the bundle's path. A node's bundle is named after its machine, and any
// other after its certificate.
//
// A bundle is the content of one machine's /etc/shotfs. It consists of symbolic
// links, so it stays current through edits, renewals and revocations. It omits
// files outside the configuration's directory, and never has the authority's key.
func WriteBundle(cluster *config.Cluster, certificateName string) (string, error) {
	bundleName, rootDirectory := certificateName, filepath.Dir(cluster.Path)
	paths := []string{
		cluster.Path,
		filepath.Join(cluster.CertificateDirectory, pki.AuthorityFileName),
		filepath.Join(cluster.CertificateDirectory, pki.RevocationListFileName),
		pki.GetCertificatePath(cluster.CertificateDirectory, certificateName),
	}
	if node, err := cluster.FindNode(certificateName); err == nil {
		bundleName = node.Machine
		if node.Role == config.RoleVolume && cluster.Bucket != nil {
			paths = append(paths, cluster.Bucket.CredentialsFile)
		}
	}
	if !filepath.IsLocal(bundleName) {
		return "", core.Errorf(core.KindInvalid, "machine %q cannot be the name of a directory", bundleName)
	}
	bundleDirectory := filepath.Join(rootDirectory, "bundles", bundleName)
	for _, path := range paths {
		relativePath, err := filepath.Rel(rootDirectory, path)
		if path == cluster.Path {
			relativePath = configFileName
		}
		if err == nil && filepath.IsLocal(relativePath) {
			err = writeRelativeLink(filepath.Join(bundleDirectory, relativePath), path)
		}
		if err != nil {
			return "", err
		}
	}
	return bundleDirectory, nil
}

func writeRelativeLink(linkPath, targetPath string) error {
	if err := os.MkdirAll(filepath.Dir(linkPath), 0o755); err != nil {
		return err
	}
	target, err := filepath.Rel(filepath.Dir(linkPath), targetPath)
	if err != nil {
		return err
	}
	return renameio.Symlink(target, linkPath)
}
