// Package api defines the coordinators' remote methods and carries them over HTTP with mutual TLS.
// Every method is idempotent, so a caller may retry any call whose outcome it does not know.
package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
)

const (
	contentType = "application/cbor"
	// MaximumRequestSize bounds a request body in bytes, and with it one log entry.
	MaximumRequestSize = 64 << 20
	// defaultElementLimit bounds each array and map of a request, before it is decoded.
	defaultElementLimit = 1 << 20
	// maximumRequestDepth admits a result within job.ResultLimits.
	maximumRequestDepth = job.MaximumResultDepth + 1
)

// Empty is the request or response of a method that has none.
type Empty struct{}

// Method is a remote procedure, served at POST /vVERSION/NAME.
type Method[Request, Response any] struct {
	Name string
	// RequestLimit, if not 0, replaces MaximumRequestSize.
	RequestLimit int64
	// ElementLimit, if not 0, replaces defaultElementLimit.
	ElementLimit int
}

func (m Method[Request, Response]) getRequestLimit() int64 {
	return cmp.Or(m.RequestLimit, MaximumRequestSize)
}

// GetPath returns the method's URL path.
func (m Method[Request, Response]) GetPath() string {
	return "/v" + strconv.Itoa(Version) + "/" + m.Name
}

// Call makes one attempt on the coordinator at address.
func (m Method[Request, Response]) Call(ctx context.Context, client *http.Client, address string, request Request) (Response, error) {
	var response Response
	body, err := codec.Marshal(request)
	if err != nil {
		return response, NewError(Invalid, "encode %s request: %v", m.Name, err)
	}
	if int64(len(body)) > m.getRequestLimit() {
		return response, NewError(Invalid, "%s request has %d bytes, limit is %d", m.Name, len(body), m.getRequestLimit())
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+m.GetPath(), bytes.NewReader(body))
	if err != nil {
		return response, NewError(Invalid, "coordinator address %q: %v", address, err)
	}
	httpRequest.Header.Set("Content-Type", contentType)
	httpResponse, err := client.Do(httpRequest)
	if err != nil {
		return response, err
	}
	defer httpResponse.Body.Close()
	if httpResponse.StatusCode != http.StatusOK {
		return response, readError(httpResponse)
	}
	if body, err = ReadBody(httpResponse.Body, httpResponse.ContentLength); err != nil {
		return response, err
	}
	return response, codec.Unmarshal(body, &response)
}

// NewHandler returns the HTTP handler that decodes a request, calls serve and encodes its result.
func (m Method[Request, Response]) NewHandler(serve func(context.Context, Request) (Response, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		// A cross-site form cannot set this type, so a browser's certificate cannot be borrowed.
		if actual := httpRequest.Header.Get("Content-Type"); actual != contentType {
			WriteError(writer, httpRequest, NewError(Invalid, "content type is %q, expected %q", actual, contentType))
			return
		}
		var request Request
		body, err := ReadBody(http.MaxBytesReader(writer, httpRequest.Body, m.getRequestLimit()), httpRequest.ContentLength)
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); err != nil && !isTooLarge {
			WriteError(writer, httpRequest, err) // The connection failed, so the caller retries.
			return
		}
		if err == nil {
			err = codec.Limits{Depth: maximumRequestDepth, ElementCount: cmp.Or(m.ElementLimit, defaultElementLimit)}.Unmarshal(body, &request)
		}
		if err != nil {
			WriteError(writer, httpRequest, NewError(Invalid, "decode %s request: %v", m.Name, err))
			return
		}
		response, err := serve(httpRequest.Context(), request)
		if err != nil {
			WriteError(writer, httpRequest, err)
			return
		}
		writeMessage(writer, http.StatusOK, response)
	})
}

// WriteError sends err as the response to request: as text, unless the request is a call of a Method.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	apiError := ToError(err)
	if request.Header.Get("Content-Type") != contentType {
		http.Error(writer, apiError.Error(), httpStatuses[apiError.Code])
		return
	}
	writeMessage(writer, httpStatuses[apiError.Code], apiError)
}

// readError returns the error in a response whose status is not 200.
func readError(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return err
	}
	if response.Header.Get("Content-Type") != contentType {
		if response.StatusCode == http.StatusNotFound {
			return NewError(Forbidden, "coordinator %s lacks protocol version %d; upgrade the cluster, or use its release of crashcut",
				response.Request.URL.Host, Version)
		}
		return fmt.Errorf("%s answered %s: %.200s", response.Request.URL, response.Status, bytes.TrimSpace(body))
	}
	apiError := new(Error)
	if err := codec.Unmarshal(body, apiError); err != nil {
		return err
	}
	return apiError
}

func writeMessage(writer http.ResponseWriter, status int, message any) {
	body, err := codec.Marshal(message)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.WriteHeader(status)
	_, _ = writer.Write(body) // A caller that has gone away retries.
}

// ReadBody reads a message. announcedLength only sizes the buffer.
func ReadBody(reader io.Reader, announcedLength int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(max(announcedLength, 0), 1<<20)+bytes.MinRead))
	_, err := buffer.ReadFrom(reader)
	return buffer.Bytes(), err
}

// NewHTTPClient returns a client for control traffic. Its timeouts are short, so that a caller soon
// leaves a dead coordinator.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return credentials.Timeouts{
		Dial:     2 * time.Second,
		ReadIdle: 3 * time.Second,
		Ping:     5 * time.Second,
		Idle:     time.Minute,
	}.NewHTTPClient(tlsConfig)
}
