package client

import (
	"io"
	"net/http"
)

// progressTransport calls observe whenever a part of a successful response arrives.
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
