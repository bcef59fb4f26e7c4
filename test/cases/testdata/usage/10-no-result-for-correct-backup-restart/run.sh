#!/bin/bash
# A correct restart that makes several directories, beside many old ones, passes without a recording per placement.
timeout 300 crashcut check --quiet "$(dirname "$0")/workload.star"
