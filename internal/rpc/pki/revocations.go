package pki

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/google/renameio/v2"
)

// revokedSerialsFileName has one hexadecimal serial number per line.
const revokedSerialsFileName = "revoked-serials-v1"

// revocationFile is a process's own copy of the revocations that it has seen.
type revocationFile struct {
	mutex       sync.Mutex
	path        string // Empty if the process keeps none.
	storedCount int
}

// PersistRevocations adds the revocations that earlier runs stored in directory, and makes Reload store new ones there.
func (c *Credentials) PersistRevocations(directory string) error {
	c.persisted.mutex.Lock()
	defer c.persisted.mutex.Unlock()
	path := filepath.Join(directory, revokedSerialsFileName)
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	lines := strings.Fields(string(content))
	for _, line := range lines {
		serial, err := hex.DecodeString(line)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		c.revokedSerials.Store(string(serial), true)
	}
	c.persisted.path, c.persisted.storedCount = path, len(lines)
	return nil
}

// storeRevocations does nothing until the process has created its directory.
func (c *Credentials) storeRevocations() error {
	c.persisted.mutex.Lock()
	defer c.persisted.mutex.Unlock()
	var lines []string
	for serial := range c.revokedSerials.Range {
		lines = append(lines, fmt.Sprintf("%x\n", serial))
	}
	if c.persisted.path == "" || len(lines) == c.persisted.storedCount {
		return nil
	}
	err := renameio.WriteFile(c.persisted.path, []byte(strings.Join(lines, "")), 0o600)
	if err == nil {
		c.persisted.storedCount = len(lines)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("store the revocations: %w", err)
	}
	return nil
}
