package treecopy

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

const temporaryNamePrefix = ".shotfs-export-"

// getTemporaryPrefix returns the start of every result of newTemporaryName(name).
func getTemporaryPrefix(name string) string {
	return fmt.Sprintf("%s%016x", temporaryNamePrefix, xxhash.Sum64String(name))
}

// newTemporaryName returns a name for the replacement of name. It is random, so that neither the source nor a concurrent copy has it.
func newTemporaryName(name string) string {
	return fmt.Sprintf("%s-%016x", getTemporaryPrefix(name), core.NewVersionID())
}

func listTemporaryNames(directoryPath string) (names []string, err error) {
	for name, err := range listLocalNames(directoryPath) {
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(name, temporaryNamePrefix) {
			names = append(names, name)
		}
	}
	return names, nil
}
