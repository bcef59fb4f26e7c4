package credentials

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	handshakeTimeout  = 10 * time.Second
	minimumFrameBytes = 16 << 10
)

// Timeouts configures the connections of a client. A connection that has received nothing for ReadIdle
// and then misses a ping for Ping is closed, so that no request waits on a peer that lost power.
type Timeouts struct {
	Dial, ReadIdle, Ping, Idle time.Duration
	// frameBytes is the size of an HTTP/2 frame, which must arrive whole within ReadIdle and Ping. Zero means minimumFrameBytes.
	frameBytes int
}

var transferTimeouts = Timeouts{
	Dial: 5 * time.Second, ReadIdle: 10 * time.Second, Ping: 10 * time.Second, Idle: 5 * time.Minute, frameBytes: transferBufferBytes,
}

// NewServerTLS returns a configuration that accepts only clients with a certificate of this cluster.
func (c *Credential) NewServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		keys := c.getKeys()
		return &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			Certificates:                []tls.Certificate{keys.keyPair},
			ClientAuth:                  tls.RequireAnyClientCert, // VerifyConnection replaces the default verification.
			VerifyConnection:            c.verifyClient,
			ClientCAs:                   keys.rootPool,
			DynamicRecordSizingDisabled: true, // Small records cost a packet each.
			NextProtos:                  []string{"h2", "http/1.1"},
		}, nil
	}}
}

// NewClientTLS returns a configuration that accepts only a server of this cluster that has serverRole,
// at any address.
func (c *Credential) NewClientTLS(serverRole Role) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		GetClientCertificate:        c.getClientCertificate,
		InsecureSkipVerify:          true, // VerifyConnection replaces the default verification.
		VerifyConnection:            func(state tls.ConnectionState) error { return c.verifyServer(state, serverRole) },
		DynamicRecordSizingDisabled: true,
		ServerName:                  serverRole.getServerName(),
	}
}

// NewHTTPClient returns a client for servers that have serverRole. Its timeouts tolerate a link that
// transfers of blobs keep busy.
func (c *Credential) NewHTTPClient(serverRole Role) *http.Client {
	return transferTimeouts.NewHTTPClient(c.NewClientTLS(serverRole))
}

// NewHTTPClient returns a client with one HTTP/2 connection of its own per peer. It ignores the proxy
// settings of the environment.
func (t Timeouts) NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: t.newTransport(tlsConfig)}
}

func (t Timeouts) newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: t.Dial}).DialContext,
		TLSClientConfig:     tlsConfig.Clone(),
		TLSHandshakeTimeout: handshakeTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		// Without a limit each attempt on a slow peer starts another handshake, which slows it further.
		MaxConnsPerHost: 1,
		IdleConnTimeout: t.Idle,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: t.ReadIdle, PingTimeout: t.Ping, MaxReadFrameSize: max(t.frameBytes, minimumFrameBytes)},
	}
}

// NewHTTPServer returns a server with mutual TLS. Start it with ServeTLS(listener, "", "").
func (c *Credential) NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		TLSConfig:         c.NewServerTLS(),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       2 * transferTimeouts.Idle,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout: 6 * transferTimeouts.ReadIdle, PingTimeout: 3 * transferTimeouts.Ping,
			MaxReadFrameSize: minimumFrameBytes, // A handler sees no byte of an incomplete frame.
		},
	}
}
