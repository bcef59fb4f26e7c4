package client

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// revocationFilter is an http.RoundTripper that rejects the responses of revoked servers. Such a server does not report
// its own revocation, so no response passes before a majority of addresses has listed them, or all have been tried.
type revocationFilter struct {
	unfiltered *http.Client
	addresses  []string

	surveyStart sync.Once
	surveyEnd   chan struct{}

	mutex sync.Mutex
	keys  map[string]bool
}

func newRevocationFilter(unfiltered *http.Client, addresses []string) *revocationFilter {
	return &revocationFilter{
		unfiltered: unfiltered, addresses: addresses, surveyEnd: make(chan struct{}), keys: map[string]bool{},
	}
}

// RoundTrip implements http.RoundTripper.
func (f *revocationFilter) RoundTrip(request *http.Request) (*http.Response, error) {
	f.surveyStart.Do(func() { go f.surveyCoordinators() })
	response, err := f.unfiltered.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	select {
	case <-request.Context().Done():
		err = request.Context().Err()
	case <-f.surveyEnd:
		err = f.checkServer(response)
	}
	if err != nil {
		_ = response.Body.Close() // Nothing has been read.
		return nil, err
	}
	return response, nil
}

// CloseIdleConnections serves the method of http.Client.
func (f *revocationFilter) CloseIdleConnections() { f.unfiltered.CloseIdleConnections() }

func (f *revocationFilter) checkServer(response *http.Response) error {
	identity, err := credentials.GetServerIdentity(response.TLS)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil && api.IsRevoked(f.keys, identity) {
		return fmt.Errorf("the server's credential %q (serial %s) has been revoked", identity.Name, identity.Serial)
	}
	return err
}

func (f *revocationFilter) addKeys(keys []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range keys {
		f.keys[key] = true
	}
}

func (f *revocationFilter) surveyCoordinators() {
	defer close(f.surveyEnd)
	if len(f.addresses) == 1 {
		return
	}
	// A coordinator without a leader may not have applied its log yet.
	hasLeader := make(chan bool, len(f.addresses))
	for _, address := range f.addresses {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
			defer cancel()
			leader, _ := api.GetLeader.Call(ctx, f.unfiltered, address, api.Empty{}) // A failure gives the zero Leader.
			f.addKeys(leader.Revoked)
			hasLeader <- leader.Address != ""
		}()
	}
	for index, responseCount := 0, 0; index < len(f.addresses) && responseCount <= len(f.addresses)/2; index++ {
		if <-hasLeader {
			responseCount++
		}
	}
}
