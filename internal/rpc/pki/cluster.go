package pki

import (
	"errors"
	"io/fs"
	"os"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// GetNodeIdentity returns the identity that the certificate of node must have.
func GetNodeIdentity(node config.Node) Identity {
	return Identity{Name: node.Name, Role: node.Role, Site: node.Site}
}

// IssueMissing creates the cluster's authority unless it exists, and issues a
// certificate to the administrator, each node and each of others that has no
// certificate file. It returns the names that it issued.
func IssueMissing(cluster *config.Cluster, others ...Identity) ([]string, error) {
	authority, err := CreateAuthority(cluster.CertificateDirectory)
	if core.GetKind(err) == core.KindExists {
		authority, err = OpenAuthority(cluster.CertificateDirectory)
	}
	if err != nil {
		return nil, err
	}
	identities := append([]Identity{{Name: cluster.Administrator, Role: config.RoleAdmin}}, others...)
	if cluster.Bucket != nil && cluster.Bucket.MutualTLS {
		identities = append(identities, Identity{Name: config.BucketName, Role: config.RoleBucket})
	}
	for _, site := range cluster.Sites {
		for _, node := range site.Nodes {
			identities = append(identities, GetNodeIdentity(node))
		}
	}
	var issuedNames []string
	for _, identity := range identities {
		_, err := os.Stat(GetCertificatePath(cluster.CertificateDirectory, identity.Name))
		if errors.Is(err, fs.ErrNotExist) {
			issuedNames = append(issuedNames, identity.Name)
			err = authority.Issue(identity, DefaultValidity)
		}
		if err != nil {
			return nil, err
		}
	}
	return issuedNames, nil
}
