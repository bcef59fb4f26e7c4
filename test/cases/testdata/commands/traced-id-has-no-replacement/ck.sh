#!/bin/sh
[ ! -e "$1/disk/final/state" ] || [ "$(cat "$1/disk/final/state")" = hello ]
