package pki

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// IssuedCertificate describes one certificate that an Authority has signed.
type IssuedCertificate struct {
	Identity
	Expiry    time.Time
	IsRevoked bool
	IsRenewed bool // A later certificate has the same name.
}

// ListCertificates returns every certificate, ordered by name and then by expiry.
func (a *Authority) ListCertificates() ([]IssuedCertificate, error) {
	list, err := readRevocationList(a.directory, a.certificate)
	if err != nil {
		return nil, err
	}
	names, err := os.ReadDir(filepath.Join(a.directory, issuedDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var issued []IssuedCertificate
	for _, name := range names {
		certificates, err := a.listIssued(name.Name())
		if err != nil {
			return nil, err
		}
		slices.SortFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		latest, _ := readPEM(GetCertificatePath(a.directory, name.Name()), x509.ParseCertificate) // Its key may have been moved away.
		for _, certificate := range certificates {
			identity, err := ParseIdentity(certificate)
			if err != nil {
				return nil, err
			}
			issued = append(issued, IssuedCertificate{
				Identity: identity, Expiry: certificate.NotAfter,
				IsRevoked: isListed(list.RevokedCertificateEntries, certificate), IsRenewed: latest != nil && !latest.Equal(certificate),
			})
		}
	}
	return issued, nil
}

func isListed(entries []x509.RevocationListEntry, certificate *x509.Certificate) bool {
	return slices.ContainsFunc(entries, func(entry x509.RevocationListEntry) bool {
		return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
	})
}
