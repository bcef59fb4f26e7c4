package load

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/release"
)

// An observer does not wait for its previous read, so a coordinator that resumes after a pause finds
// requests that began after its successor's commits.
const (
	observationInterval = 250 * time.Millisecond
	observationTimeout  = 3 * time.Second
)

// observeCoordinators reads jobs directly from every coordinator that has ever been a member.
func (l *Load) observeCoordinators(d *developer) {
	httpClient := api.NewHTTPClient(d.Credential.NewClientTLS(credentials.Coordinator))
	httpClient.Transport = release.WrapTransport(httpClient.Transport)
	defer httpClient.CloseIdleConnections()
	var calls sync.WaitGroup
	defer calls.Wait()
	startCall := func(call func(context.Context)) {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(l.ctx, observationTimeout)
			defer cancel()
			call(ctx)
		})
	}
	var addresses []string
	for Sleep(l.ctx, observationInterval) {
		startCall(func(ctx context.Context) { _, _ = l.operator.ListPeers(ctx) }) // It updates GetCoordinators.
		addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, l.operator.GetCoordinators()))))
		for _, address := range addresses {
			startCall(
				func(ctx context.Context) { _ = l.readCoordinator(ctx, d, httpClient, address, l.selectSubmissions()) }) // The error is recorded.
		}
	}
}

func (l *Load) readCoordinator(ctx context.Context, d *developer, httpClient *http.Client, address string, submissions []int32) error {
	_, err := l.readJobs(ctx, history.Read{Developer: d.name, Coordinator: address, Submissions: submissions}, 0,
		func(ctx context.Context, query api.JobQuery) (api.JobList, error) {
			return api.GetJobs.Call(ctx, httpClient, address, query)
		})
	return err
}

// ReadAllJobs returns when each coordinator has listed all jobs.
func (l *Load) ReadAllJobs(ctx context.Context) error {
	peers, err := l.operator.ListPeers(ctx)
	if err != nil {
		return err
	}
	httpClient := api.NewHTTPClient(l.operator.Credential.NewClientTLS(credentials.Coordinator))
	httpClient.Transport = release.WrapTransport(httpClient.Transport)
	defer httpClient.CloseIdleConnections()
	for _, address := range peers.Coordinators {
		for {
			err := l.readCoordinator(ctx, l.operator, httpClient, address, nil)
			if err == nil {
				break
			} else if !Sleep(ctx, retryDelay) {
				return err
			}
		}
	}
	return nil
}
