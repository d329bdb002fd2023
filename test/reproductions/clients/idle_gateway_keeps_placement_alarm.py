#!/usr/bin/env python3
# cached_placement_causes_false_alarm.py, but the gateway gets no certificate after the partition.
import os
import runpy

os.environ["MODE"] = "idle"
runpy.run_module("clients.cached_placement_causes_false_alarm", run_name="__main__")
