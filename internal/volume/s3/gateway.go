package s3

import (
	"bytes"
	"io"
	"net/http"
)

const maxErrorDocumentSize = 64 << 10

// gatewayErrorDetector is an http.RoundTripper that gives status 502 to a 404 without an S3 error document,
// which a proxy sends while it has no route to the service. The library would report that the object does not exist.
type gatewayErrorDetector struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (d gatewayErrorDetector) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.next.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound || request.Method == http.MethodHead {
		return response, err
	}
	document, err := io.ReadAll(io.LimitReader(response.Body, maxErrorDocumentSize))
	_ = response.Body.Close()
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(document))
	if !bytes.Contains(document, []byte("<Code>")) {
		response.StatusCode = http.StatusBadGateway // Status, which the error includes, keeps the original.
	}
	return response, nil
}
