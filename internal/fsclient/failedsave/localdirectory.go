package failedsave

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// syncLocalDirectory makes the entries of a directory on the local disk durable, if it exists.
func syncLocalDirectory(path string) error {
	directory, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// createDurableDirectory is os.MkdirAll for a directory that must survive a power loss.
func createDurableDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := createDurableDirectory(parent); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o700), syncLocalDirectory(parent))
}
