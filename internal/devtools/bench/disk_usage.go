package bench

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// MeasureDiskUsage returns the bytes allocated below directory.
func MeasureDiskUsage(directory string) int64 {
	const statBlockSize = 512
	return sumOverFiles(directory, func(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * statBlockSize })
}

// sumOverFiles adds up getSize over the files below directory. It skips files that are deleted meanwhile.
func sumOverFiles(directory string, getSize func(fs.FileInfo) int64) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += getSize(info)
		}
		return nil
	})
	return byteCount
}
