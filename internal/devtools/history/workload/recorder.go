package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const maxCloseDelay = 500 * time.Millisecond

// errRefused marks the loss of a race for a name or a lock.
var errRefused = errors.New("refused")

// recorder runs the operations of one client and writes its history.
type recorder struct {
	index        int
	runDirectory string
	writer       *history.Writer
	pending      sync.Map // Keys are the *history.Operation values in progress, as they began.

	versionMutex    sync.Mutex
	lastVersionTime history.Time
}

// call is an operation in progress. Its function fills in the results.
type call struct {
	*history.Operation
	root string
}

func (c call) getPath() string { return filepath.Join(c.root, c.Path) }

func (c call) getSourcePath() string { return filepath.Join(c.root, c.Source) }

// beginCall marks the start of the operation's next system call, which has a time bound of its own.
func (c call) beginCall() {
	c.LaterCalls = append(c.LaterCalls, history.Call{Start: history.GetTime()})
}

// beginSave is beginCall for a write or a close.
func (c call) beginSave() {
	c.LaterCalls = append(c.LaterCalls, history.Call{Start: history.GetTime(), Saves: true})
}

// editFile opens or creates path, calls edit and closes the file.
func (c call) editFile(path string, flags int, edit func(*os.File) error) error {
	file, err := os.OpenFile(path, flags|os.O_CREATE, 0o644)
	if err != nil && flags&os.O_EXCL != 0 {
		return convertToRefusal(err, unix.EEXIST)
	} else if err != nil {
		return err
	}
	err = edit(file)
	c.beginSave()
	closeErr := file.Close()
	c.HasFailedInClose = err == nil && closeErr != nil
	return errors.Join(err, closeErr)
}

// fileStep is a part of an operation on an open file.
type fileStep func(call, *os.File) error

// recordCommit ends the operation when commit returns. The file stays open for up to
// maxCloseDelay longer, so that other clients see what commit has saved without the close.
func (r *recorder) recordCommit(operation history.Operation, flags int, write, commit fileStep) {
	var file *os.File
	outcome := r.recordOperation(operation, func(c call) (err error) {
		file, err = os.OpenFile(c.getPath(), flags|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		if err = write(c, file); err == nil {
			c.beginSave()
			err = commit(c, file)
		}
		if err != nil {
			c.beginSave()
			err = errors.Join(err, file.Close())
		}
		return err
	}).Outcome
	if outcome == history.OutcomeOK {
		time.Sleep(rand.N(maxCloseDelay))
		_ = file.Close() // Nothing is left to save.
	}
}

func (c call) saveContent(path string, flags int, saved content) error {
	return c.saveContentBy(chooseWriteMethod(), path, flags, saved)
}

func (c call) saveContentBy(write func(call, *os.File, []byte) error, path string, flags int, saved content) error {
	return c.editFile(path, flags|os.O_WRONLY, func(file *os.File) error { return write(c, file, saved.encode()) })
}

func (r *recorder) newVersion() history.Version {
	r.versionMutex.Lock()
	defer r.versionMutex.Unlock()
	r.lastVersionTime = max(history.GetTime(), r.lastVersionTime+1)
	return history.Version{Client: r.index, Time: r.lastVersionTime}
}

// recordOperation times run and records its outcome.
func (r *recorder) recordOperation(request history.Operation, run func(call) error) *history.Operation {
	request.Start = history.GetTime()
	operation := request
	r.pending.Store(&request, nil)
	err := r.runInRoot(func(root string) error { return run(call{&operation, root}) })
	operation.End, operation.Outcome = history.GetTime(), classifyError(err)
	if err != nil {
		operation.Error = err.Error()
	}
	if _, isPending := r.pending.LoadAndDelete(&request); isPending {
		r.writer.WriteOperation(&operation)
	}
	return &operation
}

// runInRoot gives run a path to the run's directory that is bound to the current
// mount. While a mount restarts, its empty mount point would otherwise give ENOENT.
func (r *recorder) runInRoot(run func(root string) error) error {
	descriptor, err := unix.Open(r.runDirectory, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return errors.New("open the run's directory: " + err.Error())
	}
	return errors.Join(run(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)), unix.Close(descriptor))
}

func classifyError(err error) history.Outcome {
	switch {
	case err == nil:
		return history.OutcomeOK
	case errors.Is(err, errCorrupt):
		return history.OutcomeCorrupt
	case errors.Is(err, errRefused):
		return history.OutcomeRefused
	case errors.Is(err, errKilled):
		return history.OutcomeKilled
	case errors.Is(err, unix.ENOENT):
		return history.OutcomeAbsent
	}
	return history.OutcomeFailed
}

// convertToRefusal returns errRefused if err is errno, and otherwise err.
func convertToRefusal(err error, errno unix.Errno) error {
	if errors.Is(err, errno) {
		return errRefused
	}
	return err
}

// closeHistory records the operations that are still in progress as indeterminate.
func (r *recorder) closeHistory() error {
	for key := range r.pending.Range {
		request, _ := key.(*history.Operation)
		if _, isPending := r.pending.LoadAndDelete(key); isPending {
			request.End, request.Outcome = history.GetTime(), history.OutcomePending
			r.writer.WriteOperation(request)
		}
	}
	return r.writer.Close()
}
