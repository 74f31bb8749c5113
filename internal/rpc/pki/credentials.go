package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// Credentials are one holder's certificate, the authority that it trusts and the
// revocations that it knows. All methods but Reload are safe for concurrent use.
//
// Invariants: the identity never changes, and a revocation is never forgotten,
// even if an older revocation list replaces the file.
type Credentials struct {
	directory      string
	identity       Identity
	authority      *x509.Certificate
	roots          *x509.CertPool
	certificate    atomic.Pointer[tls.Certificate]
	revokedSerials sync.Map
	persisted      revocationFile
	infoByPath     map[string]os.FileInfo // Of each file when Reload last read it.
}

// LoadCredentials loads the credentials of name from a certificate directory.
func LoadCredentials(directory, name string) (*Credentials, error) {
	name, err := config.NormalizeName(name)
	if err != nil {
		return nil, err
	}
	authority, err := readPEM(filepath.Join(directory, AuthorityFileName), x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{directory: directory, authority: authority, roots: x509.NewCertPool(), infoByPath: map[string]os.FileInfo{}}
	credentials.roots.AddCert(authority)
	if err := credentials.loadRevocations(); err != nil {
		return nil, err
	}
	certificate, identity, err := credentials.readCertificate(name)
	if err != nil {
		return nil, fmt.Errorf("load certificate %q: %w", name, err)
	}
	credentials.identity = identity
	credentials.certificate.Store(certificate)
	return credentials, nil
}

func (c *Credentials) readCertificate(name string) (*tls.Certificate, Identity, error) {
	content, err := config.ReadSecretFile(GetCertificatePath(c.directory, name))
	if err != nil {
		return nil, Identity{}, err
	}
	pair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, Identity{}, err
	}
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, Identity{}, err
	}
	identity, err := ParseIdentity(pair.Leaf)
	if err == nil && identity.Name != name {
		err = fmt.Errorf("the file holds the certificate of %q", identity.Name)
	}
	return &pair, identity, errors.Join(err, c.CheckRevocation(pair.Leaf))
}

func (c *Credentials) loadRevocations() error {
	list, err := readRevocationList(c.directory, c.authority)
	if err != nil {
		return err
	}
	for _, entry := range list.RevokedCertificateEntries {
		c.revokedSerials.Store(string(entry.SerialNumber.Bytes()), true)
	}
	return nil
}

func (c *Credentials) loadRenewedCertificate() error {
	certificate, identity, err := c.readCertificate(c.identity.Name)
	if err != nil {
		return err
	}
	if identity != c.identity {
		return fmt.Errorf("the identity changed from %+v to %+v, which needs a restart", c.identity, identity)
	}
	c.certificate.Store(certificate)
	return nil
}

// Reload reads the certificate and the revocation list again if their files have
// changed. After an error the previous content stays in use.
func (c *Credentials) Reload() error {
	return errors.Join(
		c.loadIfChanged(filepath.Join(c.directory, RevocationListFileName), c.loadRevocations),
		c.loadIfChanged(GetCertificatePath(c.directory, c.identity.Name), c.loadRenewedCertificate),
		c.storeRevocations(),
	)
}

func (c *Credentials) loadIfChanged(path string, load func() error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if previous := c.infoByPath[path]; os.SameFile(previous, info) && previous.ModTime().Equal(info.ModTime()) && previous.Size() == info.Size() {
		return nil
	}
	if err := load(); err != nil {
		return fmt.Errorf("reload %s: %w", path, err)
	}
	c.infoByPath[path] = info
	return nil
}

// Identity returns the holder's identity.
func (c *Credentials) Identity() Identity { return c.identity }

// GetExpiry returns the time at which the current certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.certificate.Load().Leaf.NotAfter }

// CheckValidity returns an error of core.KindPermission if peers refuse the holder's own certificate.
func (c *Credentials) CheckValidity() error {
	if expiry := c.GetExpiry(); time.Now().After(expiry) {
		return core.Errorf(core.KindPermission, "certificate %[1]q expired at %[2]s: renew it with `shotfs cert issue %[1]s`", c.identity.Name, expiry.Format(time.RFC3339))
	}
	return c.CheckRevocation(c.certificate.Load().Leaf)
}

// getValidCertificate fails a handshake with its cause. In TLS 1.3 a client whose certificate
// is refused has already completed its handshake, and would see only a closed connection.
func (c *Credentials) getValidCertificate() (*tls.Certificate, error) {
	return c.certificate.Load(), c.CheckValidity()
}

// CheckRevocation returns an error of core.KindPermission if certificate is revoked.
func (c *Credentials) CheckRevocation(certificate *x509.Certificate) error {
	if _, revoked := c.revokedSerials.Load(string(certificate.SerialNumber.Bytes())); revoked {
		return core.Errorf(core.KindPermission, "certificate %q is revoked", certificate.Subject.CommonName)
	}
	return nil
}

// NewTLSConfig returns a configuration for either side of a mutual TLS
// connection. A client passes the name of the server's certificate; a server
// passes "". Each handshake uses the current certificate and revocations.
func (c *Credentials) NewTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		ServerName:                  serverName,
		RootCAs:                     c.roots,
		ClientCAs:                   c.roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetCertificate:              func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		GetClientCertificate:        func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.getValidCertificate() },
		VerifyConnection:            func(state tls.ConnectionState) error { return c.CheckRevocation(state.PeerCertificates[0]) },
	}
}
