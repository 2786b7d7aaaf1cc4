apiVersion: v2
name: shufflefair
description: A coflow scheduler, which lets small shuffles go ahead of large ones
version: 0.4.0
kubeVersion: ">=1.30.0-0"
