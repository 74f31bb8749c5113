package proc

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessIDDoesNotDependOnTheGuess(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, guess := range []int{0, os.Getpid(), os.Getppid()} {
		require.EqualValues(t, os.Getpid(), GetProcessIDWithGuess(uint32(unix.Gettid()), uint32(guess)), "guess %d", guess)
	}
}
