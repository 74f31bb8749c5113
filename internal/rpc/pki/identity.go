// Package pki issues, loads, verifies and revokes the certificates of a cluster.
//
// A certificate directory holds:
//
//	ca.crt    the authority's certificate, on every machine
//	ca.crl    the revocation list, on every machine
//	ca.key    the authority's key, only where certificates are issued
//	NAME.pem  one holder's certificate and key: one file, so that renewal is atomic
//	issued/   every issued certificate without its key, beside ca.key
package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"path"
	"strconv"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// An identity is encoded as the certificate's only URI: shotfs://v1?name=...
const (
	identityScheme  = "shotfs"
	identityVersion = "v1"
	// rootSquashVersion is version 1 with RootSquash. A build that would ignore that refuses the version.
	rootSquashVersion = "v2"
)

// Identity is what a certificate states about its holder.
type Identity struct {
	Name     string
	Role     config.Role
	Site     core.SiteID // Zero for the roles admin and bucket, which belong to no site.
	Subtree  string      // The clean absolute path that confines a mount; empty for the whole namespace.
	ReadOnly bool
	// RootSquash makes a mount treat root as the user nobody.
	RootSquash bool
}

// Validate checks that the fields are well formed and agree with the role.
func (i Identity) Validate() error {
	if name, err := config.NormalizeName(i.Name); err != nil || name != i.Name {
		return core.Errorf(core.KindInvalid, "invalid certificate name %q", i.Name)
	}
	switch i.Role {
	case config.RoleMeta, config.RoleVolume, config.RoleMount:
		if !i.Site.Location().IsSite() {
			return core.Errorf(core.KindInvalid, "role %s needs a site", i.Role)
		}
	case config.RoleAdmin, config.RoleBucket:
		if i.Site != 0 {
			return core.Errorf(core.KindInvalid, "role %s belongs to no site", i.Role)
		}
	default:
		return core.Errorf(core.KindInvalid, "invalid role %q: expected meta, volume, mount, admin or bucket", i.Role)
	}
	if i.Role != config.RoleMount && (i.Subtree != "" || i.ReadOnly || i.RootSquash) {
		return core.Errorf(core.KindInvalid, "subtree, read-only and root-squash apply only to role mount, not %s", i.Role)
	}
	if i.Subtree != "" && (i.Subtree == "/" || i.Subtree != path.Join("/", i.Subtree)) {
		return core.Errorf(core.KindInvalid, "invalid subtree %q: expected a clean absolute path below /", i.Subtree)
	}
	return nil
}

// GetServerName returns the TLS name under which the holder accepts connections. A mount's
// covers its site and subtree, and is not a valid node name, so a mount cannot impersonate a node.
func (i Identity) GetServerName() string {
	if i.Role != config.RoleMount {
		return i.Name
	}
	digest := sha256.Sum256([]byte(i.encodeURI().String()))
	return fmt.Sprintf("_mount-%x", digest[:16])
}

func (i Identity) encodeURI() *url.URL {
	values := url.Values{
		"name":      {i.Name},
		"role":      {string(i.Role)},
		"site":      {strconv.Itoa(int(i.Site))},
		"subtree":   {i.Subtree},
		"read_only": {strconv.FormatBool(i.ReadOnly)},
	}
	version := identityVersion
	if i.RootSquash {
		version = rootSquashVersion
	}
	return &url.URL{Scheme: identityScheme, Host: version, RawQuery: values.Encode()}
}

// ParseIdentity returns the identity in certificate. It does not verify the certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	uris := certificate.URIs
	if len(uris) != 1 || uris[0].Scheme != identityScheme || uris[0].Host != identityVersion && uris[0].Host != rootSquashVersion {
		return Identity{}, fmt.Errorf("certificate %q has no identity of format %s", certificate.Subject.CommonName, identityVersion)
	}
	values := uris[0].Query()
	site, siteErr := strconv.ParseUint(values.Get("site"), 10, 32)
	readOnly, readOnlyErr := strconv.ParseBool(values.Get("read_only"))
	identity := Identity{
		Name:       values.Get("name"),
		Role:       config.Role(values.Get("role")),
		Site:       core.SiteID(site),
		Subtree:    values.Get("subtree"),
		ReadOnly:   readOnly,
		RootSquash: uris[0].Host == rootSquashVersion,
	}
	return identity, errors.Join(siteErr, readOnlyErr, identity.Validate())
}

// CheckWritable fails with core.KindReadOnly for a read-only certificate.
func (i Identity) CheckWritable() error {
	if i.ReadOnly {
		return core.Errorf(core.KindReadOnly, "certificate %q is read-only", i.Name)
	}
	return nil
}
