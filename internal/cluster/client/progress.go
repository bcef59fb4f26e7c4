package client

import (
	"io"
	"net/http"
)

// largeRequestSize, in bytes, excludes the requests that the socket buffers accept even if the coordinator is dead.
const largeRequestSize = 256 << 10

// progressTransport calls observe whenever a part of a large request is sent, or a part of a successful response arrives.
type progressTransport struct {
	transport http.RoundTripper
	observe   func()
}

type progressBody struct {
	io.ReadCloser
	observe func()
}

// RoundTrip implements http.RoundTripper.
func (p progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > largeRequestSize {
		request = request.Clone(request.Context())
		request.Body = progressBody{request.Body, p.observe}
	}
	response, err := p.transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK {
		response.Body = progressBody{response.Body, p.observe}
	}
	return response, err
}

func (p progressBody) Read(buffer []byte) (int, error) {
	count, err := p.ReadCloser.Read(buffer)
	if count > 0 {
		p.observe()
	}
	return count, err
}
