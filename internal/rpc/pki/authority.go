package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// DefaultValidity is the default lifetime of an issued certificate.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 30 * 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, so that a machine with a slow clock accepts a new one.
	maxClockSkew = 24 * time.Hour
)

// Authority issues and revokes the certificates of one certificate directory.
type Authority struct {
	directory   string
	certificate *x509.Certificate
	key         crypto.Signer
}

// CreateAuthority creates an authority in directory. It fails with
// core.KindExists if there is one.
func CreateAuthority(directory string) (*Authority, error) {
	return CreateAuthorityAtVersion(directory, core.MaxClusterVersion)
}

// CreateAuthorityAtVersion is CreateAuthority for a cluster that starts at initialVersion.
func CreateAuthorityAtVersion(directory string, initialVersion core.ClusterVersion) (*Authority, error) {
	certificatePath := filepath.Join(directory, AuthorityFileName)
	if _, err := os.Stat(certificatePath); err == nil {
		return nil, core.Errorf(core.KindExists, "certificate authority %s already exists", certificatePath)
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	key, keyPEM, err := generateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName: "shotfs authority " + rand.Text(), OrganizationalUnit: []string{fmt.Sprintf(initialVersionFormat, initialVersion)},
		},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	authority := &Authority{directory: directory, certificate: template, key: key}
	authority.certificate, err = authority.signCertificate(template, key.Public(), authorityValidity)
	if err != nil {
		return nil, err
	}
	if err := writeSecretFile(filepath.Join(directory, authorityKeyFileName), keyPEM); err != nil {
		return nil, err
	}
	if err := authority.writeRevocationList(nil); err != nil {
		return nil, err
	}
	// The certificate is written last: its presence means that the authority is complete.
	return authority, renameio.WriteFile(certificatePath, encodeCertificate(authority.certificate), 0o644)
}

// OpenAuthority loads the authority in directory.
func OpenAuthority(directory string) (*Authority, error) {
	certificatePEM, err := os.ReadFile(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	keyPEM, err := config.ReadSecretFile(filepath.Join(directory, authorityKeyFileName))
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("certificate authority in %s: %w", directory, err)
	}
	return &Authority{directory: directory, certificate: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}, nil
}

// Issue writes a new certificate and key for identity to GetCertificatePath.
// Earlier certificates of that name stay valid until they expire or are revoked.
func (a *Authority) Issue(identity Identity, validity time.Duration) error {
	if err := identity.Validate(); err != nil {
		return err
	}
	if validity <= 0 {
		return core.Errorf(core.KindInvalid, "validity is %v, expected a positive duration", validity)
	}
	key, keyPEM, err := generateKey()
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, identity.encodeURI())
	if identity.Role != config.RoleAdmin {
		template.DNSNames = []string{identity.GetServerName()}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	certificate, err := a.signCertificate(template, key.Public(), validity)
	if err != nil {
		return err
	}
	// The record is written first, so that every usable certificate can be revoked.
	recordPath := filepath.Join(a.directory, issuedDirectoryName, identity.Name, certificate.SerialNumber.Text(16)+".crt")
	if err := os.MkdirAll(filepath.Dir(recordPath), 0o755); err != nil {
		return err
	}
	if err := renameio.WriteFile(recordPath, encodeCertificate(certificate), 0o644); err != nil {
		return err
	}
	return writeSecretFile(GetCertificatePath(a.directory, identity.Name), append(encodeCertificate(certificate), keyPEM...))
}

// FindIdentity returns the identity in the latest certificate of name, even if that has expired or is revoked.
func (a *Authority) FindIdentity(name string) (Identity, error) {
	certificate, err := readPEM(GetCertificatePath(a.directory, name), x509.ParseCertificate)
	if errors.Is(err, fs.ErrNotExist) {
		return Identity{}, core.Errorf(core.KindInvalid, "%s has no certificate named %q", a.directory, name)
	} else if err != nil {
		return Identity{}, err
	}
	return ParseIdentity(certificate)
}

// Revoke adds every certificate issued so far under name to the revocation list.
func (a *Authority) Revoke(name string) error {
	certificates, err := a.listIssued(name)
	if err != nil {
		return err
	}
	// The lock keeps concurrent calls from overwriting each other's entries.
	unlock, err := core.LockPath(a.directory)
	if err != nil {
		return err
	}
	defer unlock()
	list, err := readRevocationList(a.directory, a.certificate)
	if err != nil {
		return err
	}
	entries := list.RevokedCertificateEntries
	for _, certificate := range certificates {
		if !isListed(entries, certificate) {
			entries = append(entries, x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now()})
		}
	}
	return a.writeRevocationList(entries)
}

func (a *Authority) listIssued(name string) ([]*x509.Certificate, error) {
	name, err := config.NormalizeName(name)
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(a.directory, issuedDirectoryName, name)
	fileNames, err := fs.Glob(os.DirFS(directory), "*.crt")
	if err != nil || len(fileNames) == 0 {
		return nil, errors.Join(err, core.Errorf(core.KindInvalid, "no certificate named %q was issued from %s", name, a.directory))
	}
	certificates := make([]*x509.Certificate, len(fileNames))
	for index, fileName := range fileNames {
		certificates[index], err = readPEM(filepath.Join(directory, fileName), x509.ParseCertificate)
		if err != nil {
			return nil, err
		}
	}
	return certificates, nil
}

// writeRevocationList numbers the list by its length, which only grows.
func (a *Authority) writeRevocationList(entries []x509.RevocationListEntry) error {
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number:                    big.NewInt(int64(len(entries))),
		ThisUpdate:                time.Now(),
		NextUpdate:                a.certificate.NotAfter,
		RevokedCertificateEntries: entries,
	}, a.certificate, a.key)
	if err != nil {
		return fmt.Errorf("sign the revocation list: %w", err)
	}
	return renameio.WriteFile(filepath.Join(a.directory, RevocationListFileName), encodePEM("X509 CRL", list), 0o644)
}

func (a *Authority) signCertificate(template *x509.Certificate, key crypto.PublicKey, validity time.Duration) (*x509.Certificate, error) {
	template.NotBefore = time.Now().Add(-maxClockSkew)
	template.NotAfter = time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(encoded)
}

func generateKey() (signer crypto.Signer, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return key, encodePEM("PRIVATE KEY", encoded), err
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return encodePEM("CERTIFICATE", certificate.Raw)
}

func writeSecretFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithStaticPermissions(0o600))
}
