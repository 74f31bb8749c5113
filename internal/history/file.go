package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const formatVersion = 1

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

// ReadFiles reads history files. A truncated one gives an incomplete History.
func ReadFiles(paths []string) ([]History, error) {
	histories := make([]History, len(paths))
	for index, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		histories[index], err = decodeHistory(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
	}
	return histories, nil
}

func decodeHistory(reader io.Reader) (History, error) {
	decoder := json.NewDecoder(reader)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return History{}, err
	}
	if header.Format != formatVersion {
		return History{}, fmt.Errorf("format is %d, but this program reads only format %d", header.Format, formatVersion)
	}
	history := History{Client: header.Client, Site: header.Site}
	for !history.IsComplete {
		var entry fileEntry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return History{}, fmt.Errorf("operation %d: %w", len(history.Operations)+1, err)
		}
		if history.IsComplete = entry.IsComplete; entry.Operation != nil {
			entry.Client, entry.Site = header.Client, header.Site
			history.Operations = append(history.Operations, entry.Operation)
		}
	}
	return history, nil
}
