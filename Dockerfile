# docker build -t varve .
# docker run --env-file deploy/varve.env -p 3306:3306 -p 8306:8306 -v varve-cache:/var/cache/varve --stop-timeout 90 varve
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build TAGS=gms_pure_go,release && mkdir /cache

FROM gcr.io/distroless/static-debian12:nonroot
COPY --from=build /src/bin/varve /usr/local/bin/varve
COPY --from=build --chown=nonroot:nonroot /cache /var/cache/varve
ENV VARVE_LISTEN=:3306 VARVE_HTTP=:8306 VARVE_PEER_LISTEN=:7306 VARVE_CACHE_DIR=/var/cache/varve
VOLUME /var/cache/varve
EXPOSE 3306 7306 8306
ENTRYPOINT ["/usr/local/bin/varve"]
CMD ["serve"]
