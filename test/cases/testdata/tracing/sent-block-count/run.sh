#!/bin/bash
# The case large-block-count, with a checker that passes the status to an older process, through a socket or shared memory.
# requires: cc
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >checker.c <<'END'
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
	int sockets[2], exit_status;
	struct stat *status = mmap(0, sizeof *status, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (SHARES ? MAP_SHARED : MAP_PRIVATE), -1, 0);
	socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
	if (fork() == 0) {
		SHARES ? read(sockets[0], &exit_status, 1) : recv(sockets[0], status, sizeof *status, MSG_WAITALL);
		return status->st_blocks == 16;
	}
	chdir(arguments[1]);
	stat("disk/file", status);
	SHARES ? write(sockets[1], "", 1) : send(sockets[1], status, sizeof *status, 0);
	wait(&exit_status);
	return WEXITSTATUS(exit_status);
}
END
for shares in 0 1; do
	rm -rf data && mkdir data && truncate -s 80K data/file && tr '\0' x <data/file >next || exit 2
	cc -w -DSHARES=$shares -o checker checker.c || exit 2
	crashcut trace --server disk=data --checker checker --output $shares.trace -- dd if=next of=data/file bs=80K conv=notrunc || exit 2
	crashcut check --quiet $shares.trace
	[ $? = 1 ] || exit 1
done
