#!/bin/bash
# Bug: A poll that counts violations and asserts the count afterwards is PASSED
source "$(dirname "$0")/../compare_with_control.sh"
