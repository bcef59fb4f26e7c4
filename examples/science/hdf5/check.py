#!/usr/bin/env python3
"""Requires every dataset to open and to keep its old values. New values may be lost, so they are not read."""
import sys
from pathlib import Path
from typing import NoReturn

import h5py
import numpy

UNCHANGED_NAMES = {"a/first", "a/second", "b/second"}


def exit_with_message(status: int, message: str) -> NoReturn:
    print(message)
    sys.exit(status)


try:
    file = h5py.File(sys.argv[1] + "/disk/data.h5", "r")
except OSError as error:
    exit_with_message(2, f"cannot open data.h5: {error}")
try:
    datasets = {f"{group}/{name}": file[group][name] for group in file for name in file[group]}
    old_values = {name: dataset[: dataset.shape[1]].ravel() for name, dataset in datasets.items() if name != "b/created"}
except (OSError, KeyError, RuntimeError, ValueError, TypeError) as error:
    exit_with_message(3, f"cannot read a group or a dataset: {error}")
permitted_names: list[set[str]] = [{"b/first"}, {"a/renamed"}, {"b/first", "b/created"}]
if "deleting" in Path(sys.argv[2]).read_text():
    permitted_names.append(set())
if set(datasets) ^ UNCHANGED_NAMES not in permitted_names:
    exit_with_message(4, f"unexpected dataset names: {sorted(datasets)}")
for name, values in old_values.items():
    if not numpy.array_equal(values, numpy.arange(1, values.size + 1)):
        exit_with_message(5, f"{name} has wrong values")
