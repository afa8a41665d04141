# The last check of 0.7.0

## 1. The outside check

## 2. The scripts for earlier bugs

## 3. The simulator

## 4. Stored data and programs of earlier releases

## 5. The main job

## 6. A fresh clone, and the release archive
