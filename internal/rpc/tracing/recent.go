package tracing

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
)

const (
	// RecentSpansPath is where a metrics server answers FetchRecentSpans.
	RecentSpansPath = "/debug/spans"
	// ringSpanCount takes 3 MB, and lasts a leader over a minute at the studio's peak.
	ringSpanCount  = 1 << 16
	maxRequestSize = 1 << 20
	// scanSpanCount bounds how long a query keeps RecordSpan waiting.
	scanSpanCount = 1024
)

// spanRing has the latest spans of this process. It keeps none until KeepRecentSpans.
type spanRing struct {
	mutex      sync.Mutex
	spans      []Span
	addedCount int
}

var recentSpans spanRing

// KeepRecentSpans makes this process keep its latest spans for ServeRecentSpans.
func KeepRecentSpans() {
	recentSpans.mutex.Lock()
	defer recentSpans.mutex.Unlock()
	if recentSpans.spans == nil {
		recentSpans.spans = make([]Span, ringSpanCount)
	}
}

func (r *spanRing) addSpan(span Span) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.spans != nil {
		r.spans[r.addedCount%ringSpanCount] = span
		r.addedCount++
	}
}

func (r *spanRing) findSpans(inodes []uint64) (found []Span) {
	slices.Sort(inodes)
	r.mutex.Lock()
	spans := r.spans[:min(r.addedCount, len(r.spans))]
	r.mutex.Unlock()
	for part := range slices.Chunk(spans, scanSpanCount) {
		r.mutex.Lock()
		for _, span := range part {
			if _, isRequested := slices.BinarySearch(inodes, span.Inode); isRequested {
				found = append(found, span)
			}
		}
		r.mutex.Unlock()
	}
	return found
}

// ServeRecentSpans answers a JSON array of inode numbers with an array of their spans, which have no names.
func ServeRecentSpans(writer http.ResponseWriter, request *http.Request) {
	var inodes []uint64
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize)).Decode(&inodes); err != nil {
		http.Error(writer, "expected a JSON array of inode numbers: "+err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(recentSpans.findSpans(inodes)) // It fails only if the client has gone.
}

// FetchRecentSpans returns the spans of inodes from the metrics server at address.
func FetchRecentSpans(ctx context.Context, address string, inodes []uint64) (spans []Span, err error) {
	body, err := postJSON(ctx, "http://"+address+RecentSpansPath, inodes)
	if err == nil {
		err = json.Unmarshal(body, &spans)
	}
	return spans, err
}

func postJSON(ctx context.Context, url string, value any) (responseBody []byte, err error) {
	const maxResponseSize = 32 << 20
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: status %s", request.URL.Redacted(), response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
}
