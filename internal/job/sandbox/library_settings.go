package sandbox

import (
	"path"
	"slices"
	"strings"
)

// librarySettings are path.Match patterns of the optional files that common libraries, interpreters and tools look up unasked.
var librarySettings = strings.Fields(`
	/sys /run/systemd /run/udev /run/mount /run/nscd /var/run/nscd /run/utmp /var/run/utmp /run/.containerenv /var/db /var/lib/sss
	/var/cache/nscd /var/cache/ldconfig /var/cache/fontconfig

	/etc/ld.so.* /etc/ld-musl-* /etc/localtime /etc/timezone /etc/zoneinfo /etc/locale* /etc/default/locale /etc/default/nss /etc/mtab
	/etc/nsswitch.conf /etc/resolv.conf /etc/host.conf /etc/gai.conf /etc/networks /etc/protocols /etc/services /etc/netconfig
	/etc/authselect /etc/userdb /etc/selinux /etc/machine-id /etc/*-release /etc/debian_version /etc/mime.types /etc/magic*
	/etc/apache* /etc/httpd /etc/nginx/mime.types /etc/terminfo /etc/termcap /etc/inputrc /etc/bash.bashrc /etc/bashrc /etc/zsh /etc/zshenv

	/etc/ssl /etc/pki /etc/ca-certificates /etc/crypto-policies /etc/gnutls /etc/gcrypt /etc/pkcs11 /etc/system-fips /etc/krb5.conf*
	/etc/gss /etc/ldap /etc/openldap /etc/fonts /etc/xml /etc/papersize /etc/libpaper.d

	/etc/python* /etc/perl /etc/java* /etc/.java /etc/R /etc/ruby* /etc/gemrc /etc/php* /etc/julia /etc/octave* /etc/matplotlibrc
	/etc/gitconfig /etc/gitattributes /etc/mercurial /etc/subversion /etc/mysql /etc/my.cnf* /etc/postgresql-common /etc/ImageMagick*
	/etc/mke2fs.conf /etc/e2fsck.conf /etc/blkid.conf /run/blkid /etc/xattr.conf

	/etc/openmpi* /etc/pmix* /etc/prrte* /etc/mpich* /etc/ucx /etc/libfabric.conf /etc/libibverbs.d /etc/libnl* /etc/rdma /etc/hwloc
	/etc/OpenCL /etc/romio-hints /etc/slurm /var/run/hwloc /run/hwloc`)

// IsLibrarySetting reports whether absolutePath is at or below an optional setting of the machine. A program that misses one in
// its sandbox has not asked for it, so its result stays valid.
func IsLibrarySetting(absolutePath string) bool {
	for current := path.Clean(absolutePath); len(current) > 1; current = path.Dir(current) {
		matchesPath := func(pattern string) bool {
			matches, _ := path.Match(pattern, current) // The patterns are valid.
			return matches
		}
		if slices.ContainsFunc(librarySettings, matchesPath) {
			return true
		}
	}
	return false
}
