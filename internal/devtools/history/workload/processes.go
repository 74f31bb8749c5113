package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// errKilled marks a writer that was killed, as intended, before its last close.
var errKilled = errors.New("killed")

// writeMethods fill a file that the caller has truncated and will close. All but the
// first close other descriptors of it on the way, which must publish nothing.
var writeMethods = []func(c call, file *os.File, data []byte) error{
	writeDirectly, writeThroughDuplicate, writeAroundSubprocess, writeThroughSubprocess,
}

// chooseWriteMethod mostly returns writeDirectly, because a subprocess costs more than a save.
func chooseWriteMethod() func(call, *os.File, []byte) error {
	if index := rand.N(4 * len(writeMethods)); index < len(writeMethods) {
		return writeMethods[index]
	}
	return writeDirectly
}

func writeDirectly(c call, file *os.File, data []byte) error {
	c.beginSave()
	_, err := file.Write(data)
	return err
}

// writeThroughDuplicate writes the first half through a duplicate of the descriptor.
func writeThroughDuplicate(c call, file *os.File, data []byte) error {
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	duplicate := os.NewFile(uintptr(descriptor), file.Name())
	return errors.Join(writeDirectly(c, duplicate, data[:len(data)/2]), duplicate.Close(), writeDirectly(c, file, data[len(data)/2:]))
}

// writeAroundSubprocess runs a child between the halves. Its exec closes a copy of the descriptor.
func writeAroundSubprocess(c call, file *os.File, data []byte) error {
	return errors.Join(writeDirectly(c, file, data[:len(data)/2]), newCommand(nil, "true").Run(), writeDirectly(c, file, data[len(data)/2:]))
}

// writeThroughSubprocess has a child write the first half to its standard output.
func writeThroughSubprocess(c call, file *os.File, data []byte) error {
	command := newCommand(data[:len(data)/2], "cat")
	command.Stdout = file
	c.beginSave()
	return errors.Join(command.Run(), writeDirectly(c, file, data[len(data)/2:]))
}

// newCommand returns a command that the end of the run does not interrupt.
func newCommand(input []byte, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(context.Background(), name, arguments...)
	command.Stdin = bytes.NewReader(input)
	return command
}

// killFrameWriter overwrites a frame in a process that is killed before its last close.
func (c *client) killFrameWriter() {
	const script = `exec 3>"$0" && cat >&3; kill -KILL $$`
	c.recordSaveBy(newOperation(history.KindKilledSave, c.index, framesDirectory, rand.N(coldFrame+1)), func(c call) error {
		command := newCommand(content{Version: c.Version, Size: c.Size}.encode(), "sh", "-c", script, c.getPath())
		output, err := command.CombinedOutput()
		if command.ProcessState != nil && !command.ProcessState.Exited() {
			return errKilled
		}
		return fmt.Errorf("%w: %s", err, output)
	})
}
