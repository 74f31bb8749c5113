package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsDescriptorPath(t *testing.T) {
	for path, expected := range map[string]bool{"/dev/stdin": true, "/dev/fd/3": true, "/proc/self/fd/3": true, "/dev/shm/frame": false, "/shots/frame": false} {
		require.Equal(t, expected, isDescriptorPath(path), path)
	}
}
