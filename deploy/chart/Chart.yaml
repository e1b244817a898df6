apiVersion: v2
name: clickledger
description: The nodes of a clickledger cluster, from the folders that clickledger init writes
type: application
version: 0.5.0
appVersion: "0.5.0"
