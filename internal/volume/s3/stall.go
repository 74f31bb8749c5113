package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"
)

const (
	// stallTimeout is how long a request may go without a byte sent or received.
	stallTimeout = 6 * time.Second
	// listStallTimeout replaces it for a listing, which may skip millions of delete markers before it answers.
	listStallTimeout = time.Minute
	// minUploadRate, in bytes per second, extends the timeout of an upload, whose body may wait in socket buffers.
	minUploadRate = 256 << 10
)

var errStalled = errors.New("the request made no progress within its timeout")

// stallDetector is an http.RoundTripper that fails a request with errStalled once the service makes
// no progress on it. The waits for a connection and for the caller's pacing do not count.
type stallDetector struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (d stallDetector) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timeout := stallTimeout + time.Duration(max(request.ContentLength, 0)/minUploadRate)*time.Second
	if request.URL.Query().Has("prefix") {
		timeout = listStallTimeout
	}
	timer := time.AfterFunc(timeout, func() { cancel(errStalled) })
	stopTimer, restartTimer := func() { timer.Stop() }, func() { timer.Reset(timeout) }
	stopTimer()
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { restartTimer() }}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = observedBody{ReadCloser: request.Body, beforeRead: stopTimer, afterRead: restartTimer}
	}
	release := func() {
		stopTimer()
		cancel(nil)
	}
	response, err := d.next.RoundTrip(request)
	if err != nil {
		defer release()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	stopTimer()
	response.Body = responseBody{observedBody{ReadCloser: response.Body, beforeRead: restartTimer, afterRead: stopTimer}, release}
	return response, nil
}

// observedBody calls a function before and after each read.
type observedBody struct {
	io.ReadCloser
	beforeRead, afterRead func()
}

func (b observedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	defer b.afterRead()
	return b.ReadCloser.Read(buffer)
}

type responseBody struct {
	observedBody
	release func()
}

func (b responseBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
