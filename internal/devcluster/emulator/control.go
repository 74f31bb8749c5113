package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

const (
	controlTimeout        = 10 * time.Second
	maxControlRequestSize = 1 << 20
)

// ServeHTTP is the control interface that Client calls. PUT adds partitions,
// DELETE removes them, and every response is the resulting Status.
func (e *Emulator) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	changes := map[string]func([]Partition){http.MethodPut: e.partitions.addPartitions, http.MethodDelete: e.partitions.removePartitions}
	if change := changes[request.Method]; change != nil {
		var partitions []Partition
		if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxControlRequestSize)).Decode(&partitions); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		change(partitions)
	}
	_ = json.NewEncoder(writer).Encode(e.GetStatus())
}

// Client controls an Emulator in another process.
type Client struct {
	Address string
}

// GetStatus returns the counters of all links and the active partitions.
func (c Client) GetStatus(ctx context.Context) (Status, error) {
	return c.sendRequest(ctx, http.MethodGet, nil)
}

// AddPartitions activates all of partitions at once.
func (c Client) AddPartitions(ctx context.Context, partitions ...Partition) error {
	_, err := c.sendRequest(ctx, http.MethodPut, partitions)
	return err
}

// ClearPartitions ends partitions or, without any, every partition.
func (c Client) ClearPartitions(ctx context.Context, partitions ...Partition) error {
	_, err := c.sendRequest(ctx, http.MethodDelete, partitions)
	return err
}

func (c Client) sendRequest(ctx context.Context, method string, partitions []Partition) (Status, error) {
	body, err := json.Marshal(partitions)
	if err != nil {
		return Status{}, err
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address, bytes.NewReader(body))
	if err != nil {
		return Status{}, err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: controlTimeout}).Do(request)
	if err != nil {
		return Status{}, fmt.Errorf("link emulator: %w", err)
	}
	defer response.Body.Close()
	var status Status
	if err := json.NewDecoder(response.Body).Decode(&status); err != nil {
		return Status{}, fmt.Errorf("link emulator answered %s: %w", response.Status, err)
	}
	return status, nil
}
