#!/bin/sh
[ ! -e "$1/disk/f" ] || [ "$(cat "$1/disk/f")" = result ]
