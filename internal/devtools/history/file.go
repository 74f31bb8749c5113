package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// FileSuffix ends the name of a history file.
const FileSuffix = ".history"

const formatVersion = 3 // It adds KindKilledSave and KindRetry to format 2.

// History is what one client, which is one mount, recorded.
type History struct {
	Client     int
	Site       string
	Operations []*Operation
	// IsComplete is false if the recorder was killed, so that operations may be missing.
	IsComplete bool
}

// A history file has one JSON value per line: a fileHeader, then fileEntry values.
type fileHeader struct {
	Format int    `json:"format"`
	Client int    `json:"client"`
	Site   string `json:"site"`
}

type fileEntry struct {
	*Operation
	IsComplete bool `json:"complete,omitempty"` // Alone on the last line.
}

// Writer writes a history file. It is safe for concurrent use. It does not buffer,
// so a killed process loses only the operations in progress.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// CreateFile starts the history of a client at path, which must not exist.
func CreateFile(path string, client int, site string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	writer := &Writer{file: file}
	writer.writeLine(fileHeader{Format: formatVersion, Client: client, Site: site})
	return writer, nil
}

func (w *Writer) writeLine(value any) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(value)
	}
}

// WriteOperation appends operation. Close reports the first error.
func (w *Writer) WriteOperation(operation *Operation) { w.writeLine(fileEntry{Operation: operation}) }

// Close marks the history as complete and makes it durable.
func (w *Writer) Close() error {
	w.writeLine(fileEntry{IsComplete: true})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.file.Sync(), w.file.Close())
}

// ReadDirectories reads every history file below directories. A truncated one gives an incomplete History.
func ReadDirectories(directories ...string) ([]History, error) {
	var histories []History
	readFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != FileSuffix {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		history, err := decodeHistory(file)
		if err != nil {
			return fmt.Errorf("history %s: %w", path, err)
		}
		histories = append(histories, history)
		return nil
	}
	for _, directory := range directories {
		if err := filepath.WalkDir(directory, readFile); err != nil {
			return nil, err
		}
	}
	return histories, nil
}

// AppendFault adds a line to the file of faults at path.
func AppendFault(path string, fault Fault) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(fault), file.Close())
}

// ReadFaults reads a file with one JSON object per Fault.
func ReadFaults(path string) ([]Fault, error) {
	content, err := os.ReadFile(path)
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	var faults []Fault
	for decoder.More() {
		var fault Fault
		err := decoder.Decode(&fault)
		if err == nil {
			err = fault.validateTimes()
		}
		if err != nil {
			return nil, fmt.Errorf("%s: fault %d: %w", path, len(faults)+1, err)
		}
		faults = append(faults, fault)
	}
	return faults, err
}

func decodeHistory(reader io.Reader) (History, error) {
	decoder := json.NewDecoder(reader)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return History{}, err
	}
	if header.Format != formatVersion && header.Format != 2 {
		return History{}, fmt.Errorf("format is %d, but this program reads only formats 2 and %d", header.Format, formatVersion)
	}
	history := History{Client: header.Client, Site: header.Site}
	for !history.IsComplete {
		var entry fileEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return History{}, fmt.Errorf("operation %d: %w", len(history.Operations)+1, err)
		}
		history.IsComplete = entry.IsComplete
		if entry.Operation != nil {
			entry.Client, entry.Site = header.Client, header.Site
			history.Operations = append(history.Operations, entry.Operation)
		}
	}
	return history, nil
}
