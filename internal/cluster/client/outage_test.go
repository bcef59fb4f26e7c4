package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// restartingTransport answers all probes. Each of the first failureCount calls fails after uptime.
type restartingTransport struct {
	failureCount int
	uptime       time.Duration
}

func (r *restartingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body := codec.MustMarshal(api.Empty{})
	if request.URL.Path == api.GetLeader.GetPath() {
		body = codec.MustMarshal(api.Leader{Address: "coordinator"})
	} else if r.failureCount--; r.failureCount >= 0 {
		time.Sleep(r.uptime)
		return nil, io.ErrUnexpectedEOF
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func TestLongPollOutlastsSeveralShortOutages(t *testing.T) {
	for _, test := range []struct {
		wait, uptime      time.Duration
		isSuccessExpected bool
	}{{20 * time.Second, 10 * time.Second, true}, {20 * time.Second, 0, false}, {0, 10 * time.Second, false}, {time.Second, 10 * time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			c := New([]string{"coordinator"}, nil)
			c.httpClient.Transport = &restartingTransport{200, test.uptime}
			_, err := callMethod(t.Context(), c, api.Method[api.Empty, api.Empty]{Name: "poll"}, api.Empty{}, test.wait)
			if (err == nil) != test.isSuccessExpected {
				t.Errorf("%+v: the error is %v", test, err)
			}
			time.Sleep(probeTimeout)
		})
	}
}
