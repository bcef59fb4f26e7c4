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

// pausingTransport repeats uptime and then downtime, in which it answers no probe. Each of the first failureCount
// calls fails at the end of a downtime.
type pausingTransport struct {
	restartingTransport
	startedAt time.Time
	downtime  time.Duration
}

func (p *pausingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.GetLeader.GetPath() {
		response, err := p.restartingTransport.RoundTrip(request)
		if err != nil {
			time.Sleep(p.downtime)
		}
		return response, err
	}
	if time.Since(p.startedAt)%(p.uptime+p.downtime) >= p.uptime {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return p.restartingTransport.RoundTrip(request)
}

func TestLongPollOutlastsSeveralSilentOutages(t *testing.T) {
	for _, test := range []struct {
		uptime, downtime  time.Duration
		isSuccessExpected bool
	}{{5 * time.Second, 8 * time.Second, true}, {9 * time.Second, 20 * time.Second, true}, {0, 8 * time.Second, false}, {15 * time.Second, 8 * time.Second, false}} {
		synctest.Test(t, func(t *testing.T) {
			c := New([]string{"coordinator"}, nil)
			c.httpClient.Transport = &pausingTransport{restartingTransport{20, test.uptime}, time.Now(), test.downtime}
			_, err := callMethod(t.Context(), c, api.Method[api.Empty, api.Empty]{Name: "poll"}, api.Empty{}, 10*time.Second)
			if (err == nil) != test.isSuccessExpected {
				t.Errorf("%+v: the error is %v", test, err)
			}
			time.Sleep(probeTimeout)
		})
	}
}
