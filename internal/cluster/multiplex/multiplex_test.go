package multiplex

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// startServer returns a function that posts a body to handler, and one that closes the connections.
func startServer(t *testing.T, handler http.HandlerFunc) (post func(context.Context, string) (string, error), disconnect func()) {
	t.Helper()
	lifetime, disconnect := context.WithCancel(t.Context())
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.HandleFunc(Path, func(writer http.ResponseWriter, request *http.Request) {
		ctx := lifetime
		if ctx.Err() != nil {
			ctx = t.Context()
		}
		NewHandler(ctx, handler).ServeHTTP(writer, request)
	})
	server := httptest.NewTLSServer(mux)
	t.Cleanup(server.Close)
	client := &http.Client{Transport: NewTransport(server.Client().Transport.(*http.Transport))}
	return func(ctx context.Context, body string) (string, error) {
		request := testutil.RequireValue(http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/x", strings.NewReader(body)))(t)
		response, err := client.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		return fmt.Sprint(response.StatusCode, string(content)), err
	}, disconnect
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	post, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.WriteHeader(http.StatusAccepted)
		_, _ = writer.Write(body)
	})
	var calls sync.WaitGroup
	for index := range 2 * maximumCallCount {
		calls.Go(func() {
			body := strings.Repeat(fmt.Sprint(index), 2*maximumRequestBytes/(1+index))
			if actual, err := post(t.Context(), body); actual != "202"+body {
				t.Errorf("call %d got %.20q and the error %v", index, actual, err)
			}
		})
	}
	calls.Wait()
}

func TestCancellationAndDisconnectionEndBothSidesOfACall(t *testing.T) {
	started, ended := make(chan struct{}), make(chan struct{})
	post, disconnect := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		ended <- <-request.Context().Done()
	})
	ctx, cancel := context.WithCancel(t.Context())
	for _, interrupt := range []func(){disconnect, cancel} {
		go func() {
			<-started
			interrupt()
		}()
		_, _ = post(ctx, "body") // The handler's response may still arrive.
		<-ended
	}
}
