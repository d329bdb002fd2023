# Large stores, measured
