package release

import (
	"net/http"
	"path"
)

// WrapTransport lets a test's client also call the coordinators of the releases with protocol version 1.
func WrapTransport(next http.RoundTripper) http.RoundTripper {
	return transport{next.(*http.Transport)}
}

type transport struct{ *http.Transport }

func (t transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound || response.Header.Get("Content-Type") == "application/cbor" {
		return response, err
	}
	_ = response.Body.Close() // The response only says that the path is unknown.
	retry := request.Clone(request.Context())
	retry.URL.Path = "/v1/" + path.Base(request.URL.Path)
	if retry.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return t.Transport.RoundTrip(retry)
}
