package api

import (
	"net/http"
	"regexp"
	"strconv"
)

// Version is in the path of every call. Raise it with each change that a caller or a coordinator of the previous
// value would misread.
const Version = 2

var methodPath = regexp.MustCompile(`^/v(\d+)/[a-z-]+$`)

// RequireVersion answers the calls of any other Version with the remedy, and passes all other requests to next.
func RequireVersion(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		match := methodPath.FindStringSubmatch(request.URL.Path)
		if match == nil || match[1] == strconv.Itoa(Version) {
			next.ServeHTTP(writer, request)
			return
		}
		WriteError(writer, request, NewError(Forbidden, "the coordinator has protocol version %d, and its caller %.10s; "+
			"install the later release of crashcut on both, and rebuild the targets with it", Version, match[1]))
	})
}
