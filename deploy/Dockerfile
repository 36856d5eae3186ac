# The image of shards, aggregators and store members. See docs/operating/kubernetes.md.
#     docker build --file deploy/Dockerfile --tag splittune .
ARG BASE_IMAGE=python:3.12-slim
FROM ${BASE_IMAGE} AS build
# For --device cuda, pass https://pypi.org/simple.
ARG TORCH_INDEX_URL=https://download.pytorch.org/whl/cpu
WORKDIR /source
COPY constraints.txt ./
RUN python3 -m venv /opt/splittune \
    && /opt/splittune/bin/pip install --no-cache-dir --constraint constraints.txt --index-url "${TORCH_INDEX_URL}" torch
COPY pyproject.toml README.md LICENSE ./
COPY src src
RUN /opt/splittune/bin/pip install --no-cache-dir --constraint constraints.txt .

FROM ${BASE_IMAGE}
COPY --from=build /opt/splittune /opt/splittune
RUN install --directory --owner 10001 --group 10001 /var/cache/splittune /var/lib/splittune
ENV PATH=/opt/splittune/bin:${PATH} XDG_CACHE_HOME=/var/cache/splittune NUMBA_CACHE_DIR=/var/cache/splittune/numba
USER 10001:10001
ENTRYPOINT ["splittune"]
