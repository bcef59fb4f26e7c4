package web

import (
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"

	"github.com/prometheus/procfs"
)

// RequireToken lets a browser, which has no client certificate, use the result of NewHandler. It serves views only
// below the path /token/, which keeps other users of the machine and other sites in the browser from reading them.
// The page itself holds no data. It stores the token in the browser, so that its own URLs have none and can be shared.
// Those are redirected to hostName. If that is new, no script that an earlier server on the port has left shares the page's origin.
func RequireToken(hostName, token string, views http.Handler) http.Handler {
	page := servePage(pageConfig{NeedsToken: true})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		if requested := (&url.URL{Host: request.Host}); requested.Hostname() != hostName {
			http.Redirect(writer, request, "http://"+net.JoinHostPort(hostName, requested.Port())+"/", http.StatusFound)
			return
		}
		page(writer, request)
	})
	mux.HandleFunc("GET /{token}/{view...}", func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case subtle.ConstantTimeCompare([]byte(request.PathValue("token")), []byte(token)) != 1:
			http.Error(writer, "open the whole URL that 'crashcut web' printed", http.StatusUnauthorized)
		case request.PathValue("view") == "":
			page(writer, request)
		default:
			http.StripPrefix("/"+token, views).ServeHTTP(writer, request)
		}
	})
	return mux
}

// UserListener closes the loopback connections of local users other than UserID and root. It protects
// the views from a user who has learned the token.
type UserListener struct {
	net.Listener
	UserID int
}

// Accept implements net.Listener.
func (l UserListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.hasOtherOwner(connection) {
			return connection, err
		}
		_ = connection.Close() // Nothing was written.
	}
}

// hasOtherOwner returns false if the kernel does not list the client's socket. The token is then the only protection.
func (l UserListener) hasOtherOwner(connection net.Conn) bool {
	userID, isListed := findClientOwner(connection)
	return isListed && userID != 0 && userID != l.UserID
}

// findClientOwner also searches the IPv6 sockets, which reach an IPv4 listener through a mapped address.
func findClientOwner(connection net.Conn) (userID int, isListed bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, false
	}
	client, server := connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)
	sockets, _ := proc.NetTCP()      //nolint:staticcheck // Netlink is faster, but a browser opens few connections.
	ipv6Sockets, _ := proc.NetTCP6() //nolint:staticcheck // As above.
	for _, socket := range append(sockets, ipv6Sockets...) {
		if socket.LocalAddr.Equal(client.IP) && int(socket.LocalPort) == client.Port && socket.RemAddr.Equal(server.IP) && int(socket.RemPort) == server.Port {
			return int(socket.UID), true
		}
	}
	return 0, false
}
