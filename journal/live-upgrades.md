# Upgrading a running cluster
