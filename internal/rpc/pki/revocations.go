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
	mutex             sync.Mutex
	storedCountByPath map[string]int
}

// PersistRevocations adds the revocations that earlier runs stored in directory, and makes Reload store new ones there.
// Each call adds a directory.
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
	if c.persisted.storedCountByPath == nil {
		c.persisted.storedCountByPath = map[string]int{}
	}
	c.persisted.storedCountByPath[path] = len(lines)
	return nil
}

// storeRevocations skips a directory until the process has created it.
func (c *Credentials) storeRevocations() (failures error) {
	c.persisted.mutex.Lock()
	defer c.persisted.mutex.Unlock()
	var lines []string
	for serial := range c.revokedSerials.Range {
		lines = append(lines, fmt.Sprintf("%x\n", serial))
	}
	for path, storedCount := range c.persisted.storedCountByPath {
		if len(lines) == storedCount {
			continue
		}
		err := renameio.WriteFile(path, []byte(strings.Join(lines, "")), 0o600)
		if err == nil {
			c.persisted.storedCountByPath[path] = len(lines)
		} else if !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, fmt.Errorf("store the revocations: %w", err))
		}
	}
	return failures
}
