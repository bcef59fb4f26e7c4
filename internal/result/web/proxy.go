package web

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// forwardTimeout bounds the wait for one coordinator, which may have to fetch and load a large trace.
const forwardTimeout = 20 * time.Second

// Proxy lets a browser, which has no client certificate, read the page that the coordinators serve.
type Proxy struct {
	// Token is the first element of every path. It keeps other users of the machine, and other
	// sites in the browser, from using Client's credential.
	Token string
	// Client presents the developer's credential.
	Client       *http.Client
	Coordinators []string

	// preferredIndex is that of the coordinator that answered last.
	preferredIndex atomic.Int32
}

func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	token, path, hasSlash := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case subtle.ConstantTimeCompare([]byte(token), []byte(p.Token)) != 1 || !hasSlash:
		http.Error(writer, "open the whole URL that 'crashcut web' printed", http.StatusForbidden)
		return
	case request.Method != http.MethodGet || path != "" && (!strings.HasPrefix(path, "views/") || !fs.ValidPath(path)):
		http.NotFound(writer, request)
		return
	}
	var failures error
	firstIndex := int(p.preferredIndex.Load())
	for offset := range p.Coordinators {
		index := (firstIndex + offset) % len(p.Coordinators)
		err := p.forwardRequest(request.Context(), writer, url.URL{Scheme: "https", Host: p.Coordinators[index], Path: "/" + path, RawQuery: request.URL.RawQuery})
		if err == nil {
			p.preferredIndex.Store(int32(index))
			return
		}
		failures = errors.Join(failures, err)
	}
	http.Error(writer, fmt.Sprint("no coordinator answered: ", failures), http.StatusBadGateway)
}

// forwardRequest writes nothing if it returns an error.
func (p *Proxy) forwardRequest(ctx context.Context, writer http.ResponseWriter, destination url.URL) error {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, destination.String(), nil)
	if err != nil {
		return err
	}
	response, err := p.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusMisdirectedRequest {
		return fmt.Errorf("%s: %.200s", destination.Host, body)
	}
	setHeaders(writer, response.Header.Get("Content-Type"))
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(body) // A write fails only if the browser has gone.
	return nil
}
