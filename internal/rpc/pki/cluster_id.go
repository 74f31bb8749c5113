package pki

import "crypto/sha256"

// GetClusterID returns the digest of the authority's public key. The authority is created once with the cluster, and is on every node.
func (c *Credentials) GetClusterID() []byte {
	digest := sha256.Sum256(c.authority.RawSubjectPublicKeyInfo)
	return digest[:]
}
