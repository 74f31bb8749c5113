package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
)

// Names in a certificate directory.
const (
	AuthorityFileName      = "ca.crt"
	RevocationListFileName = "ca.crl"
	authorityKeyFileName   = "ca.key"
	issuedDirectoryName    = "issued"
)

// GetCertificatePath returns the path of the file with the certificate and key of name.
func GetCertificatePath(directory, name string) string { return filepath.Join(directory, name+".pem") }

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}

// readPEM parses the first PEM block of the file at path.
func readPEM[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s has no PEM block", path)
	}
	value, err := parse(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

func readRevocationList(directory string, authority *x509.Certificate) (*x509.RevocationList, error) {
	path := filepath.Join(directory, RevocationListFileName)
	list, err := readPEM(path, x509.ParseRevocationList)
	if err != nil {
		return nil, err
	}
	if err := list.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}
