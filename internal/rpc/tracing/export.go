package tracing

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
)

// OpenTelemetry defines these variables.
const (
	endpointVariable    = "OTEL_EXPORTER_OTLP_ENDPOINT"
	sampleRatioVariable = "OTEL_TRACES_SAMPLER_ARG"
)

const (
	defaultSampleRatio = "0.01"
	// slowSpanDuration is above every round trip. A longer span is exported even if its trace is not sampled.
	slowSpanDuration  = 500 * time.Millisecond
	exportInterval    = time.Second
	exportTimeout     = 10 * time.Second
	exportQueueLength = 4096
)

// exporter sends spans in OTLP's JSON encoding over HTTP. It drops those that the collector does not take in time.
type exporter struct {
	url         string
	sampleRatio float64
	resource    object
	queue       chan Span
}

// object is a JSON object.
type object = map[string]any

var activeExporter atomic.Pointer[exporter]

// StartExporter exports this process's spans until ctx ends, if the environment names a collector.
// role and name identify the process.
func StartExporter(ctx context.Context, role, name string) error {
	endpoint, ratioText := os.Getenv(endpointVariable), cmp.Or(os.Getenv(sampleRatioVariable), defaultSampleRatio)
	if endpoint == "" {
		return nil
	}
	base, err := url.Parse(endpoint)
	if err != nil || base.Host == "" || base.Scheme != "http" && base.Scheme != "https" {
		return core.Errorf(core.KindInvalid, "%s is %q, expected a URL such as http://collector:4318", endpointVariable, endpoint)
	}
	sampleRatio, err := strconv.ParseFloat(ratioText, 64)
	if isInRange := sampleRatio >= 0 && sampleRatio <= 1; err != nil || !isInRange {
		return core.Errorf(core.KindInvalid, "%s is %q, expected a number from 0 to 1", sampleRatioVariable, ratioText)
	}
	host, _ := os.Hostname() // An empty name is still a valid attribute.
	attributes := []object{encodeAttribute("service.name", "shotfs-"+role), encodeAttribute("service.instance.id", name), encodeAttribute("host.name", host)}
	started := &exporter{
		url: base.JoinPath("v1/traces").String(), sampleRatio: sampleRatio,
		resource: object{"attributes": attributes}, queue: make(chan Span, exportQueueLength),
	}
	activeExporter.Store(started)
	logLimit := &rate.Sometimes{Interval: time.Minute}
	go core.RunPeriodically(ctx, exportInterval, func() {
		if err := started.exportQueuedSpans(ctx); err != nil && ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn("cannot export traces", "error", err) })
		}
	})
	return nil
}

func (id TraceID) encode() (encoded [16]byte) {
	binary.BigEndian.PutUint64(encoded[:], id.Inode)
	binary.BigEndian.PutUint64(encoded[8:], id.Version)
	return encoded
}

func (e *exporter) offerSpan(span Span) {
	id := span.encode()
	if float64(xxhash.Sum64(id[:])) > e.sampleRatio*math.MaxUint64 && span.getDuration() < slowSpanDuration {
		return
	}
	select {
	case e.queue <- span:
	default:
	}
}

func (e *exporter) exportQueuedSpans(ctx context.Context) error {
	spans := make([]object, len(e.queue))
	if len(spans) == 0 {
		return nil
	}
	for index := range spans {
		spans[index] = encodeSpan(<-e.queue)
	}
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	scope := object{"scope": object{"name": "shotfs"}, "spans": spans}
	_, err := postJSON(ctx, e.url, object{"resourceSpans": []object{{"resource": e.resource, "scopeSpans": []object{scope}}}})
	return err
}

func encodeSpan(span Span) object {
	const kindInternal = 1
	id := span.encode()
	return object{
		"traceId": hex.EncodeToString(id[:]), "spanId": fmt.Sprintf("%016x", max(rand.Uint64(), 1)), "name": span.Stage, "kind": kindInternal,
		"startTimeUnixNano": strconv.FormatInt(span.Start, 10), "endTimeUnixNano": strconv.FormatInt(span.End, 10),
		"attributes": []object{encodeAttribute("file.inode", strconv.FormatUint(span.Inode, 10))},
	}
}

func encodeAttribute(key, value string) object {
	return object{"key": key, "value": object{"stringValue": value}}
}
