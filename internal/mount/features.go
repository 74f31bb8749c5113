package mount

import (
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
)

// DisabledFeaturesVariable names the environment variable that lists, with commas, the optional kernel
// features that a mount must not use. It lets tests run the code for older kernels on a new one.
const DisabledFeaturesVariable = "SHOTFS_DISABLE_KERNEL_FEATURES"

// kernelFeatures is a set of FUSE capabilities.
type kernelFeatures uint64

var featuresByName = map[string]kernelFeatures{
	"cache_symlinks":       fuse.CAP_CACHE_SYMLINKS,
	"max_pages":            fuse.CAP_MAX_PAGES,
	"explicit_inval_data":  fuse.CAP_EXPLICIT_INVAL_DATA,
	"handle_killpriv_v2":   fuse.CAP_HANDLE_KILLPRIV_V2,
	"passthrough":          fuse.CAP_PASSTHROUGH,
	"setxattr_ext":         fuse.CAP_SETXATTR_EXT,
	"direct_io_allow_mmap": fuse.CAP_DIRECT_IO_ALLOW_MMAP,
}

// unusedFeatures are the names that only earlier releases need. They are accepted, and have no effect.
var unusedFeatures = []string{"fanotify", "fan_mark_evictable"}

// ListOptionalFeatures returns the names that DisabledFeaturesVariable accepts.
func ListOptionalFeatures() []string { return slices.Sorted(maps.Keys(featuresByName)) }

// selectFeatures precedes the mount.
func (fs *fileSystem) selectFeatures() error {
	for name := range strings.FieldsSeq(strings.ReplaceAll(os.Getenv(DisabledFeaturesVariable), ",", " ")) {
		feature, exists := featuresByName[strings.ToLower(name)]
		if !exists && !slices.Contains(unusedFeatures, strings.ToLower(name)) {
			return core.Errorf(core.KindInvalid, "%s has %q, expected some of %v", DisabledFeaturesVariable, name, ListOptionalFeatures())
		}
		fs.disabledFeatures |= feature
	}
	return nil
}

// hasCapability reports whether the kernel and the mount have agreed on one that newMountOptions requests.
func (fs *fileSystem) hasCapability(capability uint64) bool {
	return fs.server.KernelSettings().Flags64()&^uint64(fs.disabledFeatures)&capability != 0
}
